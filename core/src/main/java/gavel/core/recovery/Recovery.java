package gavel.core.recovery;

import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.core.host.Timer;
import gavel.core.message.Boot;
import gavel.core.message.Memory;
import gavel.core.message.RecoveryMessage;
import gavel.core.message.RecoveryMessage.Ask;
import gavel.core.message.RecoveryMessage.Part;
import gavel.core.message.RecoveryMessage.Tell;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * What a process does after every start, since a disk cannot show that it is old.
 *
 * <ol>
 *   <li>It asks q-1 others which of its boots they know, and takes the next number.
 *   <li>It registers that boot with q-1 others, who from then on say so in every vote. A certificate that counts a vote
 *       from its earlier boots therefore has an honest voter who voted first and then answered, as long as
 *       the liars and the disks that have forgotten, this one included, are fewer than 2q-n.
 *   <li>It hands their memories on, to be taken as its own: the log's, and then one auction's at a time. Liars can
 *       swell an auction's past a message, and it then comes in parts, each from q-1 others.
 * </ol>
 *
 * It answers the same questions from others all along.
 */
public final class Recovery {
    /** Present unless this disk was empty and has yet to get back what it held. */
    private static final Table<Boolean> FILLED = new Table<>("filled", Boolean.class);

    /** Present if the administrator has said that this disk is new, which a lost disk may be said to be too. */
    private static final Table<Boolean> SAID_NEW = new Table<>("said-new", Boolean.class);

    private final Self self;
    private final BootTable boots;
    private final BiFunction<Integer, Optional<Part>, Memory> memoryFor;
    private final Map<Integer, Tell> replies = new TreeMap<>();
    private final BitSet answering = new BitSet();
    private Consumer<Map<Integer, Memory>> onHeard;
    private Ask question;
    private boolean askable = true;
    private boolean heard;
    private boolean refilling;

    /**
     * @param memoryFor what a validator is told of an auction, or else of the log
     * @param onHeard called once, with enough peers' memories of the log, by validator
     */
    public Recovery(
            Self self, BiFunction<Integer, Optional<Part>, Memory> memoryFor, Consumer<Map<Integer, Memory>> onHeard) {
        this.self = self;
        this.boots = new BootTable(self);
        this.memoryFor = memoryFor;
        this.onHeard = onHeard;
        this.question = new Ask(nonce(self.host().random()), Optional.empty(), Optional.empty());
        this.refilling = !isFilled(self.store());
    }

    /** False for a store that was empty and has yet to get back what it held. */
    public static boolean isFilled(Store store) {
        return FILLED.get(store).isPresent();
    }

    /** Marks a new data folder as one that has lost nothing. */
    public static void genesis(Store store) {
        FILLED.put(store, true);
    }

    /**
     * Marks an empty data folder that may be new or lost. It counts as lost unless every other process of the shard
     * says that none has ever started, so one disk that has run is enough to keep the shard from beginning again.
     */
    public static void genesisIfAllAgree(Store store) {
        SAID_NEW.put(store, true);
    }

    /** Whether the store knows of a start of this validator that may have voted, on this disk or an earlier one. */
    public static boolean hasBooted(Store store, int validator) {
        return BootTable.holds(store, validator);
    }

    public void start() {
        ask();
        self.repeat(Timer.RECOVERY_ASK_AGAIN.duration(), () -> {
            ask();
            return !self.active();
        });
    }

    /** Asks for enough peers' memories of a part of an auction, or else of the log. Call it only once the last question has its answer. */
    public void askAbout(Optional<Part> part, Consumer<Map<Integer, Memory>> onHeard) {
        this.onHeard = onHeard;
        heard = false;
        question = new Ask(nonce(self.host().random()), question.boot(), part);
        ask();
    }

    /** For a peer that may have missed this boot. Its votes and those of peers that know the boot are dearer to combine. */
    public void registerAgainAt(Peer peer) {
        if (heard) {
            self.send(peer, question);
        }
    }

    /** This start's boot. Only once recovery has ended. */
    Boot boot() {
        return question.boot().orElseThrow();
    }

    /** Takes a peer's word of its own boot, and says whether every later vote will know of it. */
    boolean registers(int sender, Boot boot) {
        boots.learn(List.of(boot));
        return boot.validator() == sender && self.boots().of(sender) >= boot.number();
    }

    public boolean refilling() {
        return refilling;
    }

    /** Everything that the peers' memories named is now on this disk. */
    public void refilled() {
        FILLED.put(self.store(), true);
        refilling = false;
    }

    public void onMessage(int sender, RecoveryMessage message) {
        switch (message) {
            case Ask ask -> answer(sender, ask);
            case Tell tell -> hear(sender, tell);
        }
    }

    private void ask() {
        if (heard || !askable) {
            return;
        }
        // A peer that was refilling may have finished, so it is asked again.
        List<Peer> wanted = self.shardPeers().stream()
                .filter(peer -> peer.validator() != self.validator())
                .filter(peer -> Optional.ofNullable(replies.get(peer.validator()))
                        .map(Tell::refilling)
                        .orElse(true))
                .toList();
        self.host().send(wanted, question);
    }

    private void answer(int sender, Ask ask) {
        if (sender == self.validator()
                || answering.get(sender)
                || ask.boot().filter(boot -> boot.validator() != sender).isPresent()) {
            return;
        }
        answering.set(sender);
        boots.learn(ask.boot().stream().toList());
        Tell tell =
                new Tell(ask.nonce(), refilling, boots.all(), ask.boot().map(_ -> memoryFor.apply(sender, ask.part())));
        self.store().afterSync(() -> {
            answering.clear(sender);
            self.send(sender, tell);
        });
    }

    private void hear(int sender, Tell tell) {
        if (heard
                || sender == self.validator()
                || !tell.nonce().equals(question.nonce())
                || tell.memory().isPresent() != question.boot().isPresent()) {
            return;
        }
        boots.learn(tell.boots());
        replies.put(sender, tell);
        Optional<Boot> registering = question.boot();
        if (registering.isEmpty()) {
            if (refilling && hasNobodyBegun() && SAID_NEW.get(self.store()).isPresent()) {
                refilled();
            }
            if (isEnough()) {
                register();
            }
        } else if (self.boots().of(self.validator()) > registering.get().number()) {
            // An earlier start died while it was registering a higher number.
            register();
        } else {
            replies.entrySet().removeIf(reply -> isOutlived(reply.getKey(), reply.getValue()));
            if (isEnough()) {
                finish();
            }
        }
    }

    /** Whether its sender has started again since, perhaps without the disk that registered this boot. */
    private boolean isOutlived(int sender, Tell tell) {
        int latest = self.boots().of(sender);
        return latest > 0
                && tell.boots().stream().noneMatch(boot -> boot.validator() == sender && boot.number() >= latest);
    }

    private boolean hasNobodyBegun() {
        return replies.size() == self.cluster().size() - 1 && boots.all().isEmpty();
    }

    private boolean isEnough() {
        int others = self.cluster().quorum() - 1;
        int whole = Math.min(others, self.cluster().size() - others);
        return replies.size() >= others
                && replies.values().stream().filter(tell -> !tell.refilling()).count() >= whole;
    }

    private void register() {
        int number = self.boots().of(self.validator()) + 1;
        Boot boot = Boot.sign(self.cluster(), self.shard(), self.validator(), number, self.identity());
        boots.learn(List.of(boot));
        replies.clear();
        question = new Ask(nonce(self.host().random()), Optional.of(boot), question.part());
        askable = false;
        self.store().afterSync(() -> {
            askable = true;
            ask();
        });
    }

    private void finish() {
        heard = true;
        Map<Integer, Memory> memories = new TreeMap<>();
        replies.forEach((sender, tell) -> memories.put(sender, tell.memory().orElseThrow()));
        replies.clear();
        onHeard.accept(memories);
    }

    private static Digest nonce(RandomGenerator random) {
        return new Digest(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }
}
