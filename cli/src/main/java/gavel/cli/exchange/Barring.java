package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.exchange.Reach.Named;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Exchange;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.UrgentOrder;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.Names;
import gavel.protocol.api.Replies;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.NoKey;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A suspension or a revocation. It says what it did to each auction, and fails if it missed one. */
final class Barring {
    record Barred(
            boolean changed,
            String message,
            List<Named> reached,
            List<Named> missed,
            List<Named> unknown,
            List<Named> earlier) {}

    private final Giving giving;
    private final UrgentAction command;
    private final String account;
    private final Optional<VerifyingKey> replacement;

    /** It is empty for a draft, which has its own date. */
    private Optional<FirstAttempt> first = Optional.empty();

    /** @param replacement empty for a suspension */
    Barring(Giving giving, String account, Optional<VerifyingKey> replacement) {
        this.giving = giving;
        this.command = giving.command();
        this.account = account;
        this.replacement = replacement;
    }

    static Path attemptFile(ExchangeAction command, String account, String order) {
        return command.unconfirmed().resolve(Names.check("account", account) + "." + order);
    }

    Exit give(String whose, String done, String repeated) {
        return giving.urgently(
                replacement
                        .<Instruction>map(key -> new Instruction.Revoke(account, key))
                        .orElseGet(() -> new Instruction.Suspend(account, true)),
                this::signAndGive,
                holders -> "no quorum has logged the order yet. "
                        + UrgentAction.prospectsAtTheClose(
                                giving.client().cluster(),
                                holders,
                                "it will reach every open auction whose close had not come when it was signed",
                                "It may reach the open auctions, but one may still close first"),
                outcome -> answer(outcome, whose, done, repeated));
    }

    private UrgentOrder signAndGive() {
        Exchange exchange = giving.exchange();
        first = Optional.of(new FirstAttempt(
                attemptFile(command, account, replacement.isPresent() ? "revoke" : "suspend"),
                giving.client().cluster().id(),
                command::tell));
        return replacement.map(key -> exchange.revoke(account, key)).orElseGet(() -> exchange.suspend(account));
    }

    private Exit answer(Outcome outcome, String whose, String done, String repeated) {
        if (outcome instanceof Outcome.Crossed) {
            throw new Failure(
                    Exit.FAILED,
                    ("another revocation, which named another key, was logged while this one waited. So all of %s's"
                                    + " keys are revoked. %s to name the one that it is to have")
                            .formatted(account, first.isPresent() ? "Give the command again" : "Draft it anew"));
        }
        if (outcome instanceof Outcome.Refused && !outcome.isRefused(Refusal.TOO_OLD)) {
            first.ifPresent(FirstAttempt::forgetIfThisOne);
        }
        if (outcome.isRefused(Refusal.KEY_TAKEN)) {
            command.tell("A key that a revocation has ended never works again. 'gavel account new-key' makes another.");
        }
        boolean changed = ExchangeAction.changed(outcome);
        Reach reach = reach((Outcome.Barred) outcome);
        Barred result = new Barred(
                changed, changed ? done : repeated, reach.reached(), reach.missed(), reach.unknown(), reach.earlier());
        command.show(result, out -> {
            out.println(result.message());
            result.reached().forEach(one -> out.printf("It reached %s: no bid of %s counts there.%n", one, whose));
            result.missed()
                    .forEach(one -> out.printf("It did NOT reach %s: the bids of %s count there.%n", one, whose));
            result.unknown()
                    .forEach(one -> out.printf(
                            "It may NOT have reached %s. The validators cannot say, or not to this --key: see 'gavel exchange rows'.%n",
                            one));
            if (result.reached().isEmpty()
                    && result.missed().isEmpty()
                    && result.unknown().isEmpty()) {
                out.println("No auction is unsettled.");
            }
            result.earlier()
                    .forEach(one ->
                            out.printf("It came after the close of %s: any bids of %s count there.%n", one, whose));
        });
        first.ifPresent(FirstAttempt::forget);
        if (result.missed().isEmpty()) {
            return result.unknown().isEmpty() ? Exit.OK : Exit.FAILED;
        }
        command.tell(
                "It reaches an auction only if it is signed before the close and enough validators have it within 10 s of that,"
                        + " and none that was listed before the upgrade to 4.0.0."
                        + " 'gavel exchange cancel' still voids all of an auction's bids until its close entry.");
        return Exit.FAILED;
    }

    /** The order has taken effect, so a failure here must not hide that. */
    private Reach reach(Outcome.Barred outcome) {
        try {
            return first.map(attempts -> reachSince(attempts, outcome))
                    .orElseGet(() -> reachIn(
                            giving.client(),
                            outcome,
                            giving.signed().orElseThrow().issuedNs()));
        } catch (ClusterException e) {
            throw new Failure(
                    Exit.UNAVAILABLE,
                    "the order has taken effect, but which auctions it reached is not known: %s. %s"
                            .formatted(e.getMessage(), command.howToRepeat()));
        }
    }

    private Reach reachSince(FirstAttempt attempts, Outcome.Barred outcome) {
        Client client = giving.client();
        Optional<Replies.BarDates> dates = attempts.isRepeated() || outcome.repeated()
                ? Optional.of(Futures.await(giving.exchange().barDates(account)))
                : Optional.empty();
        Optional<Long> readmittedNs = replacement.isEmpty() && attempts.isRepeated()
                ? dates.flatMap(Replies.BarDates::readmittedNs)
                        .or(() -> readmittedEarlierNs(
                                attempts.within(Long.MAX_VALUE).cluster()))
                : Optional.empty();
        // Another machine may have given it first.
        Optional<Long> loggedNs =
                dates.flatMap(replacement.isEmpty() ? Replies.BarDates::suspendedNs : Replies.BarDates::revokedNs);
        long nowNs = Futures.await(client.reader().clockNs());
        FirstAttempt.Attempt given = attempts.within(nowNs - readmittedNs.orElse(0L));
        long givenNs = Math.min(nowNs - given.ageNs(), loggedNs.orElse(Long.MAX_VALUE));
        Reach reach = reachIn(client, outcome, givenNs);
        if (!given.cluster().equals(client.cluster().id())) {
            addEarlierClusters(reach, given.cluster(), givenNs);
        }
        return reach;
    }

    private Optional<Long> readmittedEarlierNs(Digest since) {
        for (Cluster cluster : earlierClustersFrom(since).reversed()) {
            try (Network old = new Network(cluster)) {
                Optional<Long> found = Futures.await(
                                old.client().exchange(command.key()).barDates(account))
                        .readmittedNs();
                if (found.isPresent()) {
                    return found;
                }
            } catch (ClusterException | IllegalArgumentException _) {
                // The repeat then answers for every attempt.
            }
        }
        return Optional.empty();
    }

    private List<Cluster> earlierClustersFrom(Digest since) {
        return command.predecessors().stream()
                .dropWhile(cluster -> !cluster.id().equals(since))
                .toList();
    }

    private void addEarlierClusters(Reach reach, Digest from, long givenNs) {
        List<Cluster> since = earlierClustersFrom(from);
        if (since.isEmpty()) {
            reach.addUnknownCluster(from);
        }
        for (Cluster cluster : since) {
            try (Network old = new Network(cluster)) {
                reach.addAll(reachIn(old.client(), new Outcome.Barred(true, List.of(), List.of()), givenNs));
            } catch (ClusterException | IllegalArgumentException _) {
                // It has stopped, or its exchange had another key.
                reach.addUnknownCluster(cluster.id());
            }
        }
    }

    private Reach reachIn(Client client, Outcome.Barred outcome, long givenNs) {
        return Reach.of(
                outcome,
                Futures.await(client.reader().auctions()),
                givenNs,
                auction -> command.withKey(client, exchange -> exchange.keys(auction, account))
                        .map(keys -> keys.suspended()
                                || NoKey.is(keys.key())
                                || replacement.filter(keys.all()::contains).isPresent()));
    }
}
