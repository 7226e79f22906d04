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
import gavel.protocol.Address;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
 * One that takes over from a running machine goes through the memories twice, the first time with that machine's word alone. It then
 * has what a restart on that disk would have, and can answer a peer that has moved at the same time.
 *
 * <p>It answers the same questions from others all along. A peer registers one start for each number, so two processes of a
 * validator cannot both finish with the same one. A machine registers none unless the latest move names it.
 */
public final class Recovery {
    /** Present unless this disk was empty and has yet to get back what it held. */
    private static final Table<Boolean> FILLED = new Table<>("filled", Boolean.class);

    /** Present if the administrator has said that this disk is new, which a lost disk may be said to be too. */
    private static final Table<Boolean> SAID_NEW = new Table<>("said-new", Boolean.class);

    /** It leaves behind any starts of the old machine that reached only a few peers, whose votes would not count with this one's. */
    private static final int STEP_OF_A_MOVE = 10;

    private final Self self;
    private final Whereabouts whereabouts;
    private final Succession succession;
    private final BootTable boots;
    private final BiFunction<Integer, Optional<Part>, Memory> memoryFor;
    private final Map<Integer, Tell> replies = new TreeMap<>();
    private final BitSet answering = new BitSet();
    private final BitSet knowLaterStart = new BitSet();
    private final Consumer<Map<Integer, Memory>> onLogHeard;
    private Consumer<Map<Integer, Memory>> onHeard;
    private Optional<Tell> formersReply = Optional.empty();
    private Ask question;
    private boolean askable = true;
    private boolean heard;
    private boolean refilling;

    /**
     * @param memoryFor what a validator is told of an auction, or else of the log
     * @param onHeard given enough peers' memories of the log, by validator. It is called again if all must be asked anew
     */
    public Recovery(
            Self self,
            Whereabouts whereabouts,
            BiFunction<Integer, Optional<Part>, Memory> memoryFor,
            Consumer<Map<Integer, Memory>> onHeard) {
        this.self = self;
        this.boots = new BootTable(self, whereabouts);
        this.whereabouts = whereabouts;
        this.succession = new Succession(self, whereabouts);
        this.onLogHeard = onHeard;
        this.memoryFor = memoryFor;
        this.onHeard = onHeard;
        this.question = new Ask(nonce(self.host().random()), Optional.empty(), Optional.empty());
        this.refilling = !isFilled(self.store());
        whereabouts.whenElsewhere(() -> question.boot().ifPresent(_ -> self.retire()));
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

    /** Lets the next start on this disk take its process over from another machine, once. What the disk holds may be old. */
    public static void takeOver(Store store, Leave leave) {
        FILLED.delete(store);
        Succession.allow(store, leave);
    }

    /** Whether the store knows of a start of this validator that may have voted, on this disk or an earlier one. */
    public static boolean hasBooted(Store store, int validator) {
        return BootTable.holds(store, validator);
    }

    public void start() {
        ask();
        self.repeat(Timer.RECOVERY_ASK_AGAIN.duration(), () -> {
            ask();
            // It may yet come back, with batches that no living peer has.
            boolean seeksFormer = self.former().isEmpty() && succession.former().isPresent();
            if (seeksFormer && heard) {
                askFormer();
            }
            return (!self.active() || seeksFormer) && !self.retired();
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
        if (heard && !self.retired()) {
            self.send(peer, question);
        }
    }

    /** Tells a peer that votes with this number if its validator has started again since. */
    public void onVotingAs(int sender, int number) {
        if (number > 0 && number < self.boots().of(sender)) {
            self.send(
                    sender,
                    new Tell(Digest.ZERO, refilling, boots.of(sender).stream().toList(), Optional.empty()));
        }
    }

    /** This start's boot. Only once recovery has ended. */
    Boot boot() {
        return question.boot().orElseThrow();
    }

    /** Takes a peer's word of its own boot, and says whether every later vote will know of it. */
    boolean registers(int sender, Boot boot) {
        if (boot.validator() != sender || sender == self.validator()) {
            return false;
        }
        boots.learn(List.of(boot));
        return self.boots().of(sender) >= boot.number();
    }

    public boolean refilling() {
        return refilling;
    }

    /** Everything that the peers' memories named is now on this disk. */
    public void refilled() {
        FILLED.put(self.store(), true);
        refilling = false;
    }

    /** So is every batch that this validator may have voted for, and the old machine is needed no more. */
    public void tookOver() {
        succession.end();
    }

    public boolean isTakingOver() {
        return succession.isUnderWay();
    }

    /** Whether a running machine may hold what this one has yet to copy. This one does not count as faulty, so what it tells peers must cover that. */
    public boolean isCopyingFormer() {
        return succession.waitsForFormer();
    }

    public boolean lacksFormersMemory() {
        return succession.lacksFormersMemory();
    }

    /** Whether a living peer knows of a later start of this validator, so that its votes and this one's count in no certificate together. */
    public boolean isOutvoted() {
        return knowLaterStart.stream().anyMatch(self.liveness()::alive);
    }

    public Optional<Address> awaitedFormer() {
        return succession.former().filter(_ -> succession.waitsForFormer());
    }

    /** The running machine's memory is on this disk. */
    public void inherited() {
        succession.inherited();
    }

    /** Whether another machine runs this process, and this one has no leave to take it over. */
    public boolean superseded() {
        return self.retired() || !(whereabouts.isHere() || succession.mayMove());
    }

    /** {@code at} is the sender's machine, which need not be the one that runs its process. */
    public void onMessage(int sender, Address at, RecoveryMessage message) {
        switch (message) {
            case Ask ask -> answer(sender, at, ask);
            case Tell tell -> hear(sender, at, tell);
        }
    }

    private void ask() {
        if (heard || !askable || self.retired()) {
            return;
        }
        // A peer that was refilling may have finished, so it is asked again. A spare asks all again until it has moved,
        // since no gossip reaches it and the peers that it lacks may move meanwhile.
        List<Peer> wanted = self.shardPeers().stream()
                .filter(peer -> peer.validator() != self.validator())
                .filter(peer -> succession.mayMove()
                        || Optional.ofNullable(replies.get(peer.validator()))
                                .map(Tell::refilling)
                                .orElse(true))
                .toList();
        self.host().send(wanted, question);
        if (formersReply.isEmpty()) {
            askFormer();
        }
    }

    private void askFormer() {
        succession.former().ifPresent(former -> self.host().sendAt(self.peer(), former, question));
    }

    /** Any machine may ask which boots are known. Only the one that runs the process can register one. */
    private void answer(int sender, Address at, Ask ask) {
        Peer asker = new Peer(sender, self.shard());
        if (ask.boot().filter(boot -> boot.validator() != sender).isPresent()) {
            return;
        }
        whereabouts.learn(ask.boot().flatMap(Boot::move).stream().toList());
        boolean runsIt = at.equals(whereabouts.of(asker));
        boolean isOwn = sender == self.validator();
        int slot = 2 * sender + (runsIt ? 0 : 1);
        if (answering.get(slot) || (isOwn && at.equals(self.host().address()))) {
            return;
        }
        if (!runsIt || ask.boot().isEmpty()) {
            whereabouts.tell(asker, at);
        }
        if ((!runsIt && ask.boot().isPresent()) || !(isOwn ? answersSuccessor(ask) : answersPeer(ask))) {
            return;
        }
        answering.set(slot);
        boots.learn(ask.boot().stream().toList());
        Tell tell =
                new Tell(ask.nonce(), refilling, boots.all(), ask.boot().map(_ -> memoryFor.apply(sender, ask.part())));
        self.store().afterSync(() -> {
            answering.clear(slot);
            if (runsIt && !isOwn && at.equals(whereabouts.of(asker))) {
                self.send(asker, tell);
            } else {
                self.host().sendAt(asker, at, tell);
            }
        });
    }

    private void hear(int sender, Address at, Tell tell) {
        boolean isFormer = sender == self.validator() && succession.former().equals(Optional.of(at));
        if (isFormer) {
            self.hearFormer(at, succession.waitsForFormer());
        }
        if (heard && !self.retired()) {
            retireIfOutvoted(sender, tell);
        }
        if (heard
                || !tell.nonce().equals(question.nonce())
                || tell.memory().isPresent() != question.boot().isPresent()) {
            return;
        }
        boots.learn(tell.boots());
        Optional<Boot> registering = question.boot();
        if (self.retired()) {
            return;
        } else if (registering.filter(boot -> hasRival(boot, tell)).isPresent()) {
            // An earlier start died while it was registering, or another machine is doing so and has yet to give way.
            register();
            return;
        } else if (sender == self.validator()) {
            formersReply = isFormer ? Optional.of(tell) : formersReply;
        } else if (at.equals(whereabouts.of(new Peer(sender, self.shard())))) {
            replies.put(sender, tell);
        }
        if (registering.isEmpty()) {
            prepare();
        } else {
            replies.entrySet().removeIf(reply -> isOutlived(reply.getKey(), reply.getValue()));
            if (succession.lacksFormersMemory() ? formersReply.isPresent() : isEnough()) {
                finish();
            }
        }
    }

    /** A later start at this address needs no move. Once every quorum has a peer that knows of it, no vote from here can count. */
    private void retireIfOutvoted(int sender, Tell tell) {
        if (sender != self.validator()
                && !knowLaterStart.get(sender)
                && names(tell, other -> other.number() > boot().number())) {
            knowLaterStart.set(sender);
        }
        if (knowLaterStart.cardinality()
                > self.cluster().size() - self.cluster().quorum()) {
            self.retire();
        }
    }

    /** A spare moves one reply short of enough, since that one may have to come from another spare, which must find it first. */
    private void prepare() {
        if (refilling
                && runsHere()
                && hasNobodyBegun()
                && SAID_NEW.get(self.store()).isPresent()) {
            refilled();
        }
        if (succession.mayMove() && hasEnoughWhole()) {
            succession.move();
        }
        if (runsHere() && !succession.mayMove() && isEnough()) {
            register();
        }
    }

    /** Which boots it knows is only a hint, since a peer that registers one is shown any rival. */
    private boolean answersPeer(Ask ask) {
        return ask.boot().isEmpty() ? runsHere() && !succession.mayMove() : hasAllPromises();
    }

    /** Whether it runs the process, and has its old machine's memory if that can be had. */
    public boolean hasAllPromises() {
        return runsHere() && !succession.mayMove() && !succession.lacksFormersMemory();
    }

    /** One that has yet to get all that its own old machine holds has too little to hand on. */
    private boolean answersSuccessor(Ask ask) {
        return !succession.waitsForFormer() && (ask.boot().isEmpty() || succession.bequeath());
    }

    private boolean runsHere() {
        return whereabouts.isHere() && !self.retired();
    }

    /** Whether some other start of this validator has this boot's number, or a higher one. */
    private boolean hasRival(Boot own, Tell tell) {
        return self.boots().of(self.validator()) > own.number()
                || names(
                        tell,
                        boot -> boot.number() == own.number() && !boot.start().equals(own.start()));
    }

    /** Whether it has such a boot, signed by this validator. */
    private boolean names(Tell tell, Predicate<Boot> such) {
        return tell.boots().stream()
                .filter(boot -> boot.validator() == self.validator())
                .limit(1)
                .anyMatch(boot -> such.test(boot)
                        && boot.check(whereabouts.moves().cluster(), self.shard(), new Checks(self.cluster()))
                                .getAsBoolean());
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
        return replies.size() >= self.cluster().quorum() - 1 && hasEnoughWhole();
    }

    /** A spare learns from at most one other disk that is refilling, so at most two come back on the word of the same peers. */
    private boolean hasEnoughWhole() {
        int others = self.cluster().quorum() - 1;
        int whole = Math.min(others, self.cluster().size() - others);
        return replies.values().stream().filter(tell -> !tell.refilling()).count()
                        >= ((succession.isUnderWay() && refilling) ? Math.max(whole, others - 1) : whole)
                && (formersReply.isPresent() || !succession.waitsForFormer());
    }

    /** Begins with the log even if it had got further under another number, since a rival may have voted meanwhile. */
    private void register() {
        boolean hasMoved = !boots.of(self.validator())
                .map(Boot::address)
                .orElse(Address.LISTED)
                .equals(self.host().address());
        int number = self.boots().of(self.validator()) + (hasMoved ? STEP_OF_A_MOVE : 1);
        Boot.Start start = new Boot.Start(
                self.host().random().nextLong(), whereabouts.moves().of(self.validator(), self.shard()));
        Boot boot = Boot.sign(
                whereabouts.moves().cluster(), self.shard(), self.validator(), number, start, self.identity());
        onHeard = onLogHeard;
        formersReply = Optional.empty();
        boots.learn(List.of(boot));
        replies.clear();
        question = new Ask(nonce(self.host().random()), Optional.of(boot), Optional.empty());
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
        formersReply.flatMap(Tell::memory).ifPresent(memory -> memories.put(self.validator(), memory));
        replies.clear();
        formersReply = Optional.empty();
        onHeard.accept(memories);
    }

    private static Digest nonce(RandomGenerator random) {
        return new Digest(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }
}
