package gavel.core.close;

import gavel.core.bidding.Lanes;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.CloseMessage.AskExcluded;
import gavel.core.message.CloseMessage.Excluded;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Exclusion;
import gavel.protocol.bid.Entries;
import gavel.protocol.opening.Endorsement;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Gets an {@link Exclusion} for late entries, and signs the peers'. Without one, each client would connect to 2q - n
 * validators just when they open the bids. A reply that gets none in time leaves without it.
 */
public final class Exclusions {
    private static final int MOST_WAITING_SLOTS = 8 * AskExcluded.MAX_SLOTS;

    /** So many more peers are asked than must sign, since a few are always slow. */
    private static final int SPARES = 2;

    private record Late(List<Digest> slots, Answers answers, Consumer<Answers> reply) {}

    private record Inquiry(List<Late> requests, MerkleTree tree, BitSet awaited, List<Endorsement> endorsements) {}

    private final Self self;
    private final Digest auction;
    private final Lanes lanes;
    private final Queue<Late> waiting = new ArrayDeque<>();

    /** By statement. */
    private final Map<Digest, Inquiry> inquiries = new HashMap<>();

    /** By validator, when it last let an inquiry down. */
    private final long[] failedNs;

    private int waitingSlots;
    private boolean asking;

    public Exclusions(Self self, Digest auction, Lanes lanes) {
        this.self = self;
        this.auction = auction;
        this.lanes = lanes;
        this.failedNs = new long[self.cluster().size() + 1];
        Arrays.fill(failedNs, Long.MIN_VALUE);
    }

    /** Adds the proof to this process's own answers about these entries, if they call any of them late. */
    public void prove(Entries entries, Answers answers, Consumer<Answers> reply) {
        List<Digest> slots = answers.late()
                .mapToObj(index -> entries.slot(auction, self.shard(), index))
                .toList();
        if (slots.isEmpty() || waitingSlots + slots.size() > MOST_WAITING_SLOTS) {
            reply.accept(answers);
            return;
        }
        waiting.add(new Late(slots, answers, reply));
        waitingSlots += slots.size();
        if (!asking) {
            asking = true;
            self.repeat(Timer.EXCLUSION_ROUND.duration(), this::ask);
        }
    }

    public void onAsk(int sender, AskExcluded ask) {
        List<Digest> slots = ask.requests().stream().flatMap(List::stream).toList();
        lanes.askOfTheCut(sender, slots, answers -> {
            if (answers.late().count() == slots.size()) {
                Digest statement = statement(Exclusion.tree(ask.requests()));
                self.send(
                        sender, new Excluded(auction, statement, self.identity().sign(statement)));
            }
        });
    }

    public void onExcluded(int sender, Excluded word) {
        Inquiry inquiry = inquiries.get(word.statement());
        if (inquiry == null || !inquiry.awaited().get(sender)) {
            return;
        }
        inquiry.awaited().clear(sender);
        inquiry.endorsements().add(new Endorsement(sender, word.signature()));
        if (inquiry.endorsements().size() >= self.cluster().overlap()) {
            List<Integer> liars = Endorsement.forged(self.cluster(), word.statement(), inquiry.endorsements());
            liars.forEach(liar -> failedNs[liar] = self.host().monotonicNs());
            if (!inquiry.endorsements().removeIf(endorsement -> liars.contains(endorsement.validator()))) {
                end(word.statement());
            }
        }
    }

    private boolean ask() {
        List<Late> requests = new ArrayList<>();
        for (int room = AskExcluded.MAX_SLOTS;
                !waiting.isEmpty() && waiting.element().slots().size() <= room; ) {
            requests.add(waiting.remove());
            room -= requests.getLast().slots().size();
            waitingSlots -= requests.getLast().slots().size();
        }
        asking = !requests.isEmpty();
        if (asking) {
            inquire(requests);
        }
        return asking;
    }

    private void inquire(List<Late> requests) {
        AskExcluded ask =
                new AskExcluded(auction, requests.stream().map(Late::slots).toList());
        Inquiry inquiry = new Inquiry(requests, Exclusion.tree(ask.requests()), new BitSet(), new ArrayList<>());
        Digest statement = statement(inquiry.tree());
        if (inquiries.putIfAbsent(statement, inquiry) != null) {
            requests.forEach(late -> late.reply().accept(late.answers()));
            return;
        }
        int size = self.cluster().size();
        self.liveness().living().stream()
                .sorted(Comparator.<Integer>comparingLong(validator -> failedNs[validator])
                        .thenComparingInt(validator -> Math.floorMod(validator - self.validator(), size)))
                .limit(self.cluster().overlap() + SPARES)
                .forEach(validator -> {
                    inquiry.awaited().set(validator);
                    self.send(validator, ask);
                });
        self.host().after(Timer.EXCLUSION_WAIT.duration(), () -> {
            if (inquiry.equals(inquiries.get(statement))) {
                inquiry.awaited().stream()
                        .forEach(slow -> failedNs[slow] = self.host().monotonicNs());
                end(statement);
            }
        });
    }

    private void end(Digest statement) {
        Inquiry inquiry = Objects.requireNonNull(inquiries.remove(statement));
        for (int i = 0; i < inquiry.requests().size(); i++) {
            Late late = inquiry.requests().get(i);
            Optional<Exclusion> proof = Optional.of(new Exclusion(inquiry.tree().path(i), inquiry.endorsements()))
                    .filter(it -> it.endorsements().size() >= self.cluster().overlap());
            late.reply().accept(late.answers().with(proof));
        }
    }

    private Digest statement(MerkleTree tree) {
        return Exclusion.statement(auction, self.shard(), tree.root());
    }
}
