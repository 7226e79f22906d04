package gavel.core.bidding;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLUSTER;
import static gavel.core.bidding.Batches.ns;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.api.Answers;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** What a client has heard of one request. */
public final class Reply {
    public final List<Answers> answers = new ArrayList<>();
    public int notices;

    /** For each entry {@code receipt}, {@code pending} or the reason for its refusal. It is empty until the reply. */
    public List<String> words() {
        return answers.stream()
                .flatMap(reply -> reply.answers().stream())
                .map(answer -> switch (answer) {
                    case Answers.Acknowledged _ -> "receipt";
                    case Answers.Pending _ -> "pending";
                    case Answers.Refused refused -> refused.reason().name().toLowerCase(Locale.ROOT);
                })
                .toList();
    }

    public Receipt receipt() {
        assertThat(words()).containsExactly("receipt");
        return answers.getFirst()
                .receipt((Answers.Acknowledged) answers.getFirst().answers().getFirst());
    }

    public void assertReceipt(Entries entry, long stampMs) {
        assertThat(receipt().verify(CLUSTER, AUCTION, 0, entry.leaf(0))).isTrue();
        assertThat(receipt().rank().stampNs()).isEqualTo(ns(stampMs));
    }
}
