package gavel.crypto.dkg;

import gavel.crypto.dkg.Outcome.Aborted;
import gavel.crypto.dkg.Outcome.Done;
import gavel.crypto.dkg.Outcome.Waiting;
import gavel.crypto.dkg.Statement.Abort;
import gavel.crypto.dkg.Statement.Commit;
import gavel.crypto.dkg.Statement.Confirm;
import gavel.crypto.dkg.Statement.Deal;
import gavel.crypto.dkg.Statement.Seen;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.KeyShare;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One validator in a key ceremony. It has no clock, network or disk. The caller repeats:
 *
 * <ol>
 *   <li>store {@link #snapshot()} durably, if it changed;
 *   <li>only then send all of {@link #outbox()} to every other validator, as often as it likes;
 *   <li>hand what arrives to {@link #receive}, in any order, and look at {@link #outcome()}.
 * </ol>
 *
 * <p>Each step needs all validators: commit, deal, confirm. Any fault aborts it, because with most validators possibly
 * dishonest no ceremony can promise to finish. Others may still need the outbox after this validator is done.
 */
public final class Ceremony {
    private static final int VERSION = 1;
    private static final Domain COMMITS = new Domain("ceremony-commits");

    /** All that a restart needs. The seed gives the key share, so keep this as secret, and delete it when done. */
    public record Snapshot(int version, Roster roster, Scalar seed, List<Signed> received) {
        public Snapshot {
            if (version != VERSION) {
                throw new IllegalArgumentException(
                        "a ceremony of format " + version + " cannot be resumed by this release");
            }
        }
    }

    private record Step(int sender, Class<? extends Statement> kind) {}

    private final Roster roster;
    private final SigningKey identity;
    private final int self;
    private final Scalar seed;
    private final Dealer dealer;
    private final Map<Step, Signed> heard = new HashMap<>();
    /** At most four messages from each validator, and one more that contradicts its sender. */
    private final List<Signed> received = new ArrayList<>();

    private final List<Signed> outbox = new ArrayList<>();
    private @Nullable KeyShare share;
    private @Nullable Aborted aborted;

    private Ceremony(Roster roster, SigningKey identity, Scalar seed) {
        this.roster = roster;
        this.identity = identity;
        this.seed = seed;
        self = roster.identities().indexOf(identity.verifyingKey()) + 1;
        if (self == 0) {
            throw new IllegalArgumentException("the identity key " + identity.verifyingKey() + " is not on the roster");
        }
        dealer = new Dealer(roster, self, seed, roster.threshold());
        say(dealer.commit());
        advance();
    }

    /** {@code random} must be fit for secrets. */
    public static Ceremony start(Roster roster, SigningKey identity, RandomGenerator random) {
        return new Ceremony(roster, identity, Scalar.random(random));
    }

    /** Replays a snapshot, which gives the very same outbox. */
    public static Ceremony resume(Snapshot snapshot, SigningKey identity) {
        Ceremony ceremony = new Ceremony(snapshot.roster(), identity, snapshot.seed());
        snapshot.received().forEach(ceremony::receive);
        return ceremony;
    }

    /** Runs every validator's ceremony in this process, for tests and simulations. The results are in roster order. */
    public static List<Done> runInMemory(
            Digest context, int threshold, List<SigningKey> identities, RandomGenerator random) {
        Roster roster = new Roster(
                context,
                threshold,
                identities.stream().map(SigningKey::verifyingKey).toList());
        List<Ceremony> all =
                identities.stream().map(key -> start(roster, key, random)).toList();
        for (int step = 0; step < 3; step++) {
            List<Signed> sent = all.stream().flatMap(c -> c.outbox().stream()).toList();
            all.forEach(ceremony -> sent.forEach(ceremony::receive));
        }
        return all.stream().map(ceremony -> (Done) ceremony.outcome()).toList();
    }

    public Snapshot snapshot() {
        return new Snapshot(VERSION, roster, seed, List.copyOf(received));
    }

    /** Everything that this validator has said so far. */
    public List<Signed> outbox() {
        return List.copyOf(outbox);
    }

    /** Returns whether the snapshot changed. A repeat, or a message not signed for this roster, changes nothing. */
    public boolean receive(Signed message) {
        Signed earlier =
                heard.get(new Step(message.sender(), message.statement().getClass()));
        boolean repeat = earlier != null && earlier.statement().equals(message.statement());
        if (repeat || (earlier != null && aborted != null) || message.sender() == self || !message.verify(roster)) {
            return false;
        }
        received.add(message);
        if (earlier != null) {
            abort(message.sender(), Fault.TWO_STATEMENTS);
        } else {
            hear(message);
            advance();
        }
        return true;
    }

    /** A full set of confirmations outranks an abort, because the others may be using the key already. */
    public Outcome outcome() {
        if (share != null && missing(Confirm.class).isEmpty() && dissenter().isEmpty()) {
            var signatures = validators()
                    .mapToObj(j -> message(j, Confirm.class).signature())
                    .toList();
            return new Done(new Transcript(roster, statement(self, Confirm.class), signatures), share);
        }
        if (aborted != null) {
            return aborted;
        }
        return new Waiting(missing(share != null ? Confirm.class : has(self, Deal.class) ? Deal.class : Commit.class));
    }

    private void advance() {
        if (aborted == null && !has(self, Deal.class) && missing(Commit.class).isEmpty()) {
            say(dealer.deal(seen()));
        }
        if (aborted == null && share == null && missing(Deal.class).isEmpty()) {
            validators().forEach(this::judgeDeal);
            if (aborted == null) {
                confirm();
            }
        }
        if (share != null) {
            dissenter().ifPresent(j -> abort(j, Fault.OTHER_KEY));
        }
    }

    private void judgeDeal(int from) {
        Deal deal = statement(from, Deal.class);
        if (deal.seen().size() != roster.validators()) {
            abort(from, Fault.FORGED_COMMITS);
            return;
        }
        for (int j = 1; j <= roster.validators(); j++) {
            Seen theirs = deal.seen().get(j - 1);
            if (!theirs.commit().equals(statement(j, Commit.class))) {
                boolean signed = new Signed(j, theirs.commit(), theirs.signature()).verify(roster);
                abort(signed ? j : from, signed ? Fault.TWO_STATEMENTS : Fault.FORGED_COMMITS);
                return;
            }
        }
        dealer.judge(from, statement(from, Commit.class), deal).ifPresent(fault -> abort(from, fault));
    }

    private void confirm() {
        Scalar secret = validators()
                .mapToObj(j -> dealer.share(j, statement(j, Commit.class), statement(j, Deal.class)))
                .reduce(Scalar.ZERO, Scalar::add);
        Points sum = validators()
                .mapToObj(j -> Group.standard().decode(statement(j, Deal.class).commitments()))
                .reduce(Points::add)
                .orElseThrow();
        var shareKeys = validators().mapToObj(j -> Dealer.evaluate(sum, j)).toList();
        Digest commits =
                COMMITS.hash(Wire.concat(seen().stream().map(Seen::commit).toArray()));
        share = new KeyShare(self, secret);
        say(new Confirm(
                commits, new ThresholdKey(roster.threshold(), sum.select(0).element(), shareKeys)));
    }

    private void abort(int culprit, Fault fault) {
        if (aborted == null) {
            say(new Abort(culprit, fault));
        }
    }

    private void say(Statement statement) {
        Signed message = Signed.sign(roster, self, identity, statement);
        outbox.add(message);
        hear(message);
    }

    private void hear(Signed message) {
        heard.put(new Step(message.sender(), message.statement().getClass()), message);
        if (message.statement() instanceof Abort(int culprit, Fault fault) && aborted == null) {
            aborted = new Aborted(message.sender(), culprit, fault);
        } else if (message.statement() instanceof Commit commit
                && !Group.standard()
                        .decode(commit.encryptionKey().bytes())
                        .identities()
                        .isEmpty()) {
            abort(message.sender(), Fault.BAD_ENCRYPTION_KEY);
        }
    }

    private Optional<Integer> dissenter() {
        Confirm own = statement(self, Confirm.class);
        return validators()
                .filter(j ->
                        has(j, Confirm.class) && !statement(j, Confirm.class).equals(own))
                .boxed()
                .findFirst();
    }

    private List<Seen> seen() {
        return validators()
                .mapToObj(j -> new Seen(
                        statement(j, Commit.class), message(j, Commit.class).signature()))
                .toList();
    }

    private List<Integer> missing(Class<? extends Statement> kind) {
        return validators().filter(j -> !has(j, kind)).boxed().toList();
    }

    private boolean has(int sender, Class<? extends Statement> kind) {
        return heard.containsKey(new Step(sender, kind));
    }

    private Signed message(int sender, Class<? extends Statement> kind) {
        return Objects.requireNonNull(heard.get(new Step(sender, kind)));
    }

    private <T extends Statement> T statement(int sender, Class<T> kind) {
        return kind.cast(message(sender, kind).statement());
    }

    private IntStream validators() {
        return IntStream.rangeClosed(1, roster.validators());
    }
}
