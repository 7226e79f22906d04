package gavel.core.lane;

import java.util.ArrayList;
import java.util.List;

/** What the accounts have taken of this validator's lanes, in each auction that is in memory. They share one limit. */
public final class Rooms {
    final List<Room> forEntries = new ArrayList<>();
    final List<ChangeRoom> forChanges = new ArrayList<>();
}
