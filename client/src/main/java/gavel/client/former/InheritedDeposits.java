package gavel.client.former;

import gavel.client.ClusterException;
import gavel.client.former.BidStore.Sealed;
import gavel.client.sheet.Mistakes;
import gavel.protocol.Money;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A replacement that keeps its bid's deposit needs no funds. But another copy of the folder may have raised that deposit
 * without having them, and got a receipt all the same. Hold no lock.
 */
record InheritedDeposits(Trader trader, BidStore store, Dispatch dispatch) {
    /**
     * If the account has overspent, it makes such replacements again with the deposit from before the rise, where that
     * will do. It throws if any may still be unfunded.
     */
    Changes.Made fit(Changes.Made made, List<Repricing> repricings, Function<List<Repricing>, Changes.Made> again) {
        List<Optional<Money>> before = store.locked(() -> IntStream.range(0, repricings.size())
                .mapToObj(i -> beforeRise(made.changes().get(i)).filter(_ -> !made.isOvertaken(i)))
                .toList());
        if (!made.comparison().isWhole() || before.stream().allMatch(Optional::isEmpty)) {
            return made;
        }
        Optional<String> excess = excess();
        if (excess.isEmpty()) {
            return made;
        }
        List<Repricing> lighter = IntStream.range(0, repricings.size())
                .mapToObj(i -> lighter(repricings.get(i), before.get(i)))
                .toList();
        if (lighter.equals(repricings)) {
            throw new ClusterException(
                    true,
                    "what was sent may be unfunded, and leave the old amounts standing, since another copy of the folder raised deposits. "
                            + excess.get() + ": give smaller deposits, or withdraw other bids");
        }
        return fit(again.apply(lighter), lighter, again);
    }

    private static Repricing lighter(Repricing asked, Optional<Money> before) {
        return before.filter(deposit -> asked.deposit().isEmpty() && deposit.compareTo(asked.amount()) > 0)
                .map(_ -> new Repricing(asked.bid(), asked.amount(), before))
                .orElse(asked);
    }

    /** The deposit before another copy's latest rise, if this change has a receipt and a larger one. */
    private Optional<Money> beforeRise(Sealed change) {
        if (store.foundCount() == 0 || store.receipt(change).isEmpty()) {
            return Optional.empty();
        }
        List<Sealed> members = store.families().of(change).members();
        return IntStream.range(1, members.indexOf(change))
                .filter(i -> store.isFound(members.get(i))
                        && members.get(i).deposit().compareTo(members.get(i - 1).deposit()) > 0)
                .mapToObj(i -> members.get(i - 1).deposit())
                .filter(deposit -> deposit.compareTo(change.deposit()) < 0)
                .reduce((_, later) -> later);
    }

    private Optional<String> excess() {
        try {
            return dispatch.checked(dispatch.accesses().recent(), access -> {
                long freeCents = store.locked(() -> access.freeCents(trader, store));
                if (freeCents < 0) {
                    Mistakes.throwIfAny(
                            "overspent",
                            List.of("The account's deposits exceed its funds by " + BigDecimal.valueOf(-freeCents, 2)));
                }
                return Optional.empty();
            });
        } catch (Mistakes e) {
            return Optional.of(e.all().getFirst());
        } catch (ClusterException e) {
            if (!e.isRefusal()) {
                throw e;
            }
            // The auction has just closed, or the folder has only an old key, which may not ask for the funds.
            return Optional.empty();
        }
    }
}
