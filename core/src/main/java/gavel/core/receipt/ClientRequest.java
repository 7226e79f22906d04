package gavel.core.receipt;

import gavel.core.host.Timer;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Receipt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** A client's question about several entries, which is answered when each of them has been. */
public final class ClientRequest {
    private static final Answers.Answer PENDING = new Answers.Pending();

    /** One entry's place in a request. It is answered exactly once. */
    public record Seat(ClientRequest request, int index) {
        void acknowledge(Receipt receipt) {
            request.answer(index, new Answers.Acknowledged(request.position(receipt.next()), receipt.path()));
        }

        public void refuse(Reason reason) {
            request.answer(index, refusal(reason));
        }

        public boolean asksToBeKept() {
            return index >= request.answers.size() - request.keep;
        }

        public void pending() {
            request.answer(index, PENDING);
        }
    }

    private final List<CertifiedHeader> certificates = new ArrayList<>();
    private final List<Answers.Answer> answers;
    private final Consumer<Answers> reply;
    private final long connection;
    private int unanswered;
    private Runnable notice = () -> {};
    private long arrivedNs;
    private long noticeAtNs;
    private int keep;
    private long heldSinceNs;
    private boolean hasEntries;

    public ClientRequest(int count, long connection, Consumer<Answers> reply) {
        this.connection = connection;
        this.answers = new ArrayList<>(Collections.nCopies(count, PENDING));
        this.reply = reply;
        this.unanswered = count;
        replyIfDone();
    }

    public static Answers.Answer refusal(Reason reason) {
        return new Answers.Refused(reason, reason.isAboutValidator() ? Timer.RETRY_HINT.ms() : 0);
    }

    /** The least wait that a further notice tells of. The client allows half as much again, which lasts until the next. */
    public static long toldOfNs(long waitedNs) {
        return waitedNs * 3 / 2;
    }

    /** The first notice has told of {@code expectedNs}, and the client allows half as much again. */
    public ClientRequest noticing(long nowNs, Sender sender, long expectedNs) {
        arrivedNs = nowNs - sender.waitedNs();
        noticeAtNs = arrivedNs + Math.max(Timer.FURTHER_NOTICE.ns(), expectedNs * 7 / 5);
        heldSinceNs = nowNs;
        hasEntries = true;
        notice = sender.notice();
        keep = sender.keep();
        return this;
    }

    /** Only a process can tell that the wait is the whole cluster's, which its clients' copies would make longer. */
    void waitsForAcks(long nowNs) {
        var _ = noticeIfQueued(nowNs);
    }

    /** Sends a further notice if one is due. Returns false if it is too early to tell. */
    public boolean noticeIfQueued(long nowNs) {
        if (nowNs - noticeAtNs < 0) {
            return false;
        }
        if (unanswered > 0) {
            noticeAtNs =
                    nowNs - arrivedNs > Timer.LAST_NOTICE.ns() ? nowNs + Timer.CUT_WAIT.ns() : 2 * nowNs - arrivedNs;
            notice.run();
        }
        return true;
    }

    /** The wait for a place in a batch does not count against the wait for a receipt. */
    public void leftTheQueue(long nowNs) {
        heldSinceNs = nowNs;
    }

    /** 0 for a question about slots, which says itself how long it will wait. */
    long entriesHeldNs(long nowNs) {
        return hasEntries ? nowNs - heldSinceNs : 0;
    }

    long connection() {
        return connection;
    }

    public Seat seat(int index) {
        return new Seat(this, index);
    }

    /** If it has receipts and lacks only so many answers, it replies now, with those pending. Says whether it has replied. */
    boolean replyWithout(int seats) {
        if (hasEntries && unanswered > 0 && unanswered <= seats && !certificates.isEmpty()) {
            unanswered = 0;
            reply.accept(new Answers(List.copyOf(certificates), List.copyOf(answers)));
        }
        return unanswered <= 0;
    }

    private int position(CertifiedHeader certificate) {
        for (int i = certificates.size() - 1; i >= 0; i--) {
            if (certificates.get(i).header().equals(certificate.header())) {
                return i;
            }
        }
        certificates.add(certificate);
        return certificates.size() - 1;
    }

    private void answer(int index, Answers.Answer answer) {
        answers.set(index, answer);
        unanswered--;
        replyIfDone();
    }

    private void replyIfDone() {
        if (unanswered == 0) {
            reply.accept(new Answers(certificates, answers));
        }
    }
}
