package gavel.sim.check;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Edition;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The exchange's keys, kept the naive way from the orders that the log applied. It shares no code with the ledger. */
public final class KeyBook {
    private record Granted(String name, List<Role> roles, long height) {}

    private final Map<VerifyingKey, Granted> working = new HashMap<>();
    private final Supplier<Edition> rules;
    private Set<VerifyingKey> root;
    private int threshold = 1;
    private long rootHeight;
    private boolean twoSignatures;
    private long twoSignaturesHeight;

    KeyBook(VerifyingKey first, Supplier<Edition> rules) {
        this.rules = rules;
        root = Set.of(first);
    }

    /** Whether these keys can give it now, if they signed when the log had this height. */
    public boolean allows(List<VerifyingKey> signers, Instruction instruction, long height) {
        List<VerifyingKey> ofRoot = signers.stream().filter(root::contains).toList();
        long able = ofRoot.size() >= threshold && height >= rootHeight ? ofRoot.size() : 0;
        able += signers.stream()
                .filter(working::containsKey)
                .map(working::get)
                .filter(granted -> granted.height() <= height && mayGive(granted, instruction))
                .count();
        return switch (instruction) {
            case Instruction.PayOut _, Instruction.ChangeKey _, Instruction.Revoke _ -> areEnough(able, height);
            case Instruction.Credit _, Instruction.Curtail _
            when rules.get().has(Edition.V7) -> areEnough(able, height);
            case Instruction.SetRoot(var next) ->
                able > 0 && next.keys().stream().allMatch(key -> root.contains(key) || signers.contains(key));
            default -> able > 0;
        };
    }

    private boolean areEnough(long able, long height) {
        return able >= (twoSignatures ? 2 : 1) && height >= twoSignaturesHeight;
    }

    void apply(Instruction.OnKeys order, long height) {
        switch (order) {
            case Instruction.GrantKey(String name, VerifyingKey key, var roles) ->
                working.put(key, new Granted(name, roles, height));
            case Instruction.RevokeKey(String name) ->
                working.values().removeIf(granted -> granted.name().equals(name));
            case Instruction.SetRoot(var next) -> {
                root = Set.copyOf(next.keys());
                threshold = next.threshold();
                rootHeight = height;
            }
            case Instruction.TwoSignatures(boolean needed) -> {
                twoSignatures = needed;
                twoSignaturesHeight = height;
            }
        }
    }

    private static boolean mayGive(Granted granted, Instruction instruction) {
        return switch (instruction) {
            case Instruction.ListAuction _, Instruction.Cancel _, Instruction.OnOpenLots _, Instruction.Curtail _ ->
                granted.roles().contains(Role.MARKET);
            case Instruction.Enrol _,
                    Instruction.Allow _,
                    Instruction.Suspend _,
                    Instruction.ChangeKey _,
                    Instruction.Revoke _ -> granted.roles().contains(Role.ACCOUNTS);
            case Instruction.Credit _, Instruction.PayOut _ -> granted.roles().contains(Role.MONEY);
            case Instruction.RevokeKey(String name) -> name.equals(granted.name());
            default -> false;
        };
    }
}
