package gavel.core.log;

import gavel.core.host.Self;
import gavel.core.host.Table;
import gavel.protocol.log.Commit;
import gavel.protocol.log.Lock;
import gavel.protocol.log.LogState;
import gavel.protocol.log.ViewProof;
import java.util.Optional;

/** The highest commit, view and lock known here. Each only rises, and is written before any vote that rests on it. */
final class Proofs {
    private static final Table<LogState> STATE = new Table<>("log-state", LogState.class);

    private final Self self;
    private LogState state;
    private long view;

    Proofs(Self self) {
        this.self = self;
        this.state = STATE.get(self.store()).orElse(LogState.EMPTY);
        this.view = state.view().view();
    }

    long promisedHeight() {
        return lock().map(Lock::height).orElse(height());
    }

    LogState state() {
        return state;
    }

    long height() {
        return state.height();
    }

    long view() {
        return view;
    }

    /** Always above the highest commit. Its body is among the {@link Candidates}. */
    Optional<Lock> lock() {
        return state.lock();
    }

    /** Takes the commit and the view from a peer's claims, if they are higher and true. {@link Locks} takes locks. */
    void check(LogState claimed) {
        claimed.commit()
                .filter(commit -> commit.height() > height() && commit.verify(self.cluster()))
                .ifPresent(this::learn);
        check(claimed.view());
    }

    void check(ViewProof proof) {
        if (proof.view() > view && proof.verify(self.cluster())) {
            learn(proof);
        }
    }

    void learn(Commit commit) {
        if (commit.height() > height()) {
            save(new LogState(
                    Optional.of(commit), state.view(), lock().filter(lock -> lock.height() > commit.height())));
        }
    }

    void learn(Lock lock) {
        if (raises(lock)) {
            save(new LogState(state.commit(), state.view(), Optional.of(lock)));
        }
    }

    void learn(ViewProof proof) {
        if (proof.view() > view) {
            view = proof.view();
            save(new LogState(state.commit(), proof, lock()));
        }
    }

    boolean raises(Lock lock) {
        return lock.height() > height() && lock().map(lock::isAfter).orElse(true);
    }

    private void save(LogState next) {
        state = next;
        STATE.put(self.store(), next);
    }
}
