package gavel.core.log;

import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.message.LogMemory;
import gavel.core.message.LogMessage;
import gavel.protocol.Cluster;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Lock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Lets a lock bind this process only together with its body. Votes outlive the disks that cast them, so a true lock
 * may name a body that nobody has, and whoever it bound could never vote at that height again. Passing over it is
 * safe: a commit needs a quorum that is bound, and a process that returns takes lock and body from one of those.
 */
final class Locks {
    private record Inherited(Lock lock, Candidates.Encoded body) {}

    private final Self self;
    private final Proofs proofs;
    private final Candidates candidates;

    /** True locks that wait for their bodies, by who showed them, so that a liar's cannot hide an honest one. */
    private final Map<Integer, Lock> shown = new TreeMap<>();

    Locks(Self self, Proofs proofs, Candidates candidates) {
        this.self = self;
        this.proofs = proofs;
        this.candidates = candidates;
    }

    /** A peer's claim. If it is honest it holds the body, and the first to show a lock is asked for that at once. */
    void onShown(int sender, Lock lock) {
        boolean known = shown.containsValue(lock);
        if (proofs.raises(lock) && (known || lock.verify(self.cluster()))) {
            shown.put(sender, lock);
            if (!known && candidates.get(lock.header().commands()).isEmpty()) {
                self.send(sender, LogMessage.FetchBody.of(lock.header()));
            }
        }
    }

    /** One that this process has made from votes. */
    void onMade(Lock lock) {
        shown.merge(self.validator(), lock, (held, fresh) -> fresh.isAfter(held) ? fresh : held);
    }

    /** Takes the latest lock at this height whose body is here. */
    void bind(long height) {
        for (Lock lock : shown.values()) {
            if (lock.height() == height
                    && candidates.get(lock.header().commands()).isPresent()) {
                proofs.learn(lock);
            }
        }
        shown.values().removeIf(lock -> !proofs.raises(lock));
    }

    /** The headers of the locks that would bind if their bodies came. */
    Stream<BlockHeader> unbound() {
        return shown.values().stream().map(Lock::header);
    }

    LogMemory memory() {
        return new LogMemory(
                proofs.state(),
                proofs.lock().flatMap(lock -> candidates.get(lock.header().commands())));
    }

    /** Takes the latest true lock that comes with its body. The lock shows that honest voters verified the commands. */
    void inherit(List<LogMemory> memories, Runnable then) {
        List<LogMemory> locked = memories.stream()
                .filter(memory -> memory.state().lock().filter(proofs::raises).isPresent())
                .toList();
        if (locked.isEmpty()) {
            then.run();
            return;
        }
        Cluster cluster = self.cluster();
        self.host().work(Host.Priority.URGENT, () -> latest(cluster, locked), latest -> {
            latest.ifPresent(it -> {
                candidates.add(it.body());
                proofs.learn(it.lock());
            });
            then.run();
        });
    }

    private static Optional<Inherited> latest(Cluster cluster, List<LogMemory> locked) {
        Optional<Inherited> latest = Optional.empty();
        for (LogMemory memory : locked) {
            Lock lock = memory.state().lock().orElseThrow();
            if (latest.map(it -> lock.isAfter(it.lock())).orElse(true) && lock.verify(cluster)) {
                Optional<Inherited> whole = memory.lockedBody()
                        .flatMap(body -> Candidates.Encoded.under(lock, body))
                        .map(body -> new Inherited(lock, body));
                latest = whole.isPresent() ? whole : latest;
            }
        }
        return latest;
    }
}
