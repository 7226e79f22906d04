package gavel.core.admission;

import gavel.crypto.sign.VerifyingKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the accounts have taken of this validator's lanes, in each auction that is in memory. They share one limit. */
public final class Rooms {
    final List<Room> forEntries = new ArrayList<>();
    final List<ChangeRoom> forChanges = new ArrayList<>();
    private final Map<VerifyingKey, Integer> tenants = new HashMap<>();

    /**
     * The number by which all the rooms know an account with this key. Another key gets another number, so what a thief
     * took does not count against the key that replaces the stolen one. Ask only for keys that the exchange has given.
     */
    int tenant(VerifyingKey key) {
        return tenants.computeIfAbsent(key, _ -> tenants.size());
    }
}
