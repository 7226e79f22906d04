package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Edition;
import gavel.protocol.Names;
import gavel.protocol.Roster;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Who may sign what for the exchange. It is immutable. Each right counts only for orders that were signed at or after the height
 * that gave it, so an order that lacks a right can never gain it, and nobody can keep one back until it would pass.
 *
 * @param twoSignatures whether the orders that {@linkplain Instruction#needsTwoKeys can need two keys} do
 * @param grants revoked ones too, oldest first
 * @param formerRoots the keys of earlier roots
 */
public record ExchangeKeys(
        Root root,
        long rootAt,
        boolean twoSignatures,
        long twoSignaturesAt,
        List<Grant> grants,
        List<VerifyingKey> formerRoots) {
    /** Of grants, and of former roots' keys. Handovers carry them all. */
    public static final int MAX_KEPT = 4096;

    /** Any {@code threshold} of these keys together can give every order. */
    public record Root(int threshold, List<VerifyingKey> keys) {
        public static final int MAX_KEYS = 16;

        public Root {
            if (keys.isEmpty() || keys.size() > MAX_KEYS || Set.copyOf(keys).size() < keys.size()) {
                throw new IllegalArgumentException("a root has 1 to " + MAX_KEYS + " different keys");
            }
            if (threshold < 1 || threshold > keys.size()) {
                throw new IllegalArgumentException(
                        "a root of %d needs a threshold from 1 to %1$d, not %d".formatted(keys.size(), threshold));
            }
            keys = List.copyOf(keys);
        }
    }

    /** Neither its name nor its key is ever given again. */
    public record Grant(String name, VerifyingKey key, List<Role> roles, long grantedAt, boolean revoked) {
        public Grant {
            Names.check("key", name);
            roles = List.copyOf(roles);
        }

        private boolean hasAny(Collection<Role> wanted) {
            return !Collections.disjoint(roles, wanted);
        }
    }

    public ExchangeKeys {
        grants = List.copyOf(grants);
        formerRoots = List.copyOf(formerRoots);
    }

    /** Those of a new ledger, where the roster's key has every power. */
    public static ExchangeKeys of(Roster roster) {
        return new ExchangeKeys(new Root(1, List.of(roster.exchange())), 0, false, 0, List.of(), List.of());
    }

    public Optional<Grant> named(String name) {
        return grants.stream().filter(grant -> grant.name().equals(name)).findFirst();
    }

    public Optional<Grant> grant(VerifyingKey key) {
        return grants.stream().filter(grant -> grant.key().equals(key)).findFirst();
    }

    /** Whether the exchange has this key, or once had it. */
    public boolean knows(VerifyingKey key) {
        return root.keys().contains(key)
                || formerRoots.contains(key)
                || grant(key).isPresent();
    }

    /** Whether its pass is the exchange's. A part of the root is nothing by itself. */
    public boolean mayRead(VerifyingKey key) {
        return isRoot(List.of(key)) || standing(key).isPresent();
    }

    /** Whether it may also see what the bids of unsettled auctions hold. */
    public boolean seesDeposits(VerifyingKey key) {
        return isRoot(List.of(key))
                || standing(key)
                        .filter(grant -> grant.hasAny(Set.of(Role.ACCOUNTS, Role.MONEY)))
                        .isPresent();
    }

    /** Whether enough of the root's keys are among these. */
    public boolean isRoot(List<VerifyingKey> signers) {
        return inRoot(signers) >= root.threshold();
    }

    /** Those of these keys whose signatures count for the instruction. */
    public Set<VerifyingKey> able(List<VerifyingKey> signers, Instruction instruction) {
        return Set.copyOf(able(signers, instruction, _ -> true));
    }

    private List<VerifyingKey> able(List<VerifyingKey> signers, Instruction instruction, LongPredicate follows) {
        Stream<VerifyingKey> granted = signers.stream()
                .flatMap(key -> standing(key).stream())
                .filter(grant -> grant.hasAny(instruction.givenBy())
                        || instruction.equals(new Instruction.RevokeKey(grant.name())))
                .filter(grant -> follows.test(grant.grantedAt()))
                .map(Grant::key);
        Stream<VerifyingKey> ofRoot = isRoot(signers) && follows.test(rootAt)
                ? root.keys().stream().filter(signers::contains)
                : Stream.empty();
        return Stream.concat(ofRoot, granted).toList();
    }

    /**
     * Why these keys may not give the order. A further signature never makes it worse.
     *
     * @param follows whether it was signed after the block at a height
     */
    Optional<Refusal> objection(List<VerifyingKey> signers, Order order, Edition rules, LongPredicate follows) {
        Instruction instruction = order.instruction();
        return objection(signers, instruction, rules, _ -> true)
                .or(() -> objection(signers, instruction, rules, follows).map(_ -> Refusal.KEYS_CHANGED));
    }

    /** The same for a draft under today's rules. */
    public Optional<Refusal> objection(List<VerifyingKey> signers, Order order) {
        return objection(signers, order, Edition.NEWEST, block -> block <= order.height());
    }

    private Optional<Refusal> objection(
            List<VerifyingKey> signers, Instruction instruction, Edition rules, LongPredicate follows) {
        // A successor's root can be a key that was granted too.
        List<VerifyingKey> counted = able(signers, instruction, follows);
        int able = (rules.has(Edition.V7) ? Set.copyOf(counted) : counted).size();
        if (able == 0) {
            return Optional.of(inRoot(signers) > 0 ? Refusal.TOO_FEW_OF_THE_ROOT : Refusal.NOT_PERMITTED);
        }
        if (instruction.needsTwoKeys(rules) && ((twoSignatures && able < 2) || !follows.test(twoSignaturesAt))) {
            return Optional.of(Refusal.SECOND_SIGNATURE);
        }
        // A mistyped or lost key in the root could strand every balance.
        return instruction instanceof Instruction.SetRoot(Root next)
                        && !next.keys().stream().allMatch(key -> root.keys().contains(key) || signers.contains(key))
                ? Optional.of(Refusal.NEW_ROOT_UNPROVED)
                : Optional.empty();
    }

    /** Whether this would end a key that still works. */
    boolean wouldRevoke(Instruction instruction) {
        return instruction instanceof Instruction.RevokeKey(String name)
                && named(name).filter(grant -> !grant.revoked()).isPresent();
    }

    /**
     * What the order in the block at this height makes of them. They are the same if it is a repeat.
     *
     * @throws RefusedException if it is to be refused
     */
    ExchangeKeys after(Instruction.OnKeys order, long height) {
        return switch (order) {
            case Instruction.GrantKey(String name, VerifyingKey key, List<Role> roles) -> {
                Optional<Grant> known = named(name);
                if (known.filter(it -> it.key().equals(key)
                                && Set.copyOf(it.roles()).equals(Set.copyOf(roles))
                                && !it.revoked())
                        .isPresent()) {
                    yield this;
                }
                RefusedException.unless(known.isEmpty() && !knows(key), Refusal.KEY_GRANTED_BEFORE, name);
                RefusedException.unless(grants.size() < MAX_KEPT, Refusal.TOO_MANY_KEYS, name);
                yield with(Stream.concat(grants.stream(), Stream.of(new Grant(name, key, roles, height, false))));
            }
            case Instruction.RevokeKey(String name) -> {
                RefusedException.unless(named(name).isPresent(), Refusal.UNKNOWN_KEY, name);
                yield with(grants.stream()
                        .map(it -> it.name().equals(name)
                                ? new Grant(name, it.key(), it.roles(), it.grantedAt(), true)
                                : it));
            }
            case Instruction.SetRoot(Root next) -> {
                if (next.threshold() == root.threshold()
                        && Set.copyOf(next.keys()).equals(Set.copyOf(root.keys()))) {
                    yield this;
                }
                for (VerifyingKey key : next.keys()) {
                    RefusedException.unless(grant(key).isEmpty(), Refusal.KEY_GRANTED_BEFORE, key.toString());
                }
                List<VerifyingKey> former = Stream.concat(formerRoots.stream(), root.keys().stream())
                        .distinct()
                        .toList();
                RefusedException.unless(former.size() <= MAX_KEPT, Refusal.TOO_MANY_KEYS, "");
                yield new ExchangeKeys(next, height, twoSignatures, twoSignaturesAt, grants, former);
            }
            case Instruction.TwoSignatures(boolean needed) ->
                needed == twoSignatures ? this : new ExchangeKeys(root, rootAt, needed, height, grants, formerRoots);
        };
    }

    /**
     * As a successor has them from the block at this height. A root that was only the roster's key gives way to the successor's. One that
     * an order has set stays, and the successor's key has then done its work.
     */
    ExchangeKeys inherited(Roster successor, long height) {
        List<Grant> carried = grants.stream()
                .map(it -> new Grant(it.name(), it.key(), it.roles(), height, it.revoked()))
                .toList();
        return formerRoots.isEmpty()
                ? new ExchangeKeys(of(successor).root(), 0, twoSignatures, 0, carried, List.of())
                : new ExchangeKeys(
                        root,
                        height,
                        twoSignatures,
                        0,
                        carried,
                        Stream.concat(formerRoots.stream(), Stream.of(successor.exchange()))
                                .distinct()
                                .toList());
    }

    private ExchangeKeys with(Stream<Grant> all) {
        return new ExchangeKeys(root, rootAt, twoSignatures, twoSignaturesAt, all.toList(), formerRoots);
    }

    private Optional<Grant> standing(VerifyingKey key) {
        return grant(key).filter(grant -> !grant.revoked());
    }

    private long inRoot(List<VerifyingKey> signers) {
        return root.keys().stream().filter(signers::contains).count();
    }
}
