package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.iec.Parties;
import gavel.client.iec.Submission;
import gavel.client.trader.AccountFolder;
import gavel.protocol.Listing;
import gavel.protocol.market.Product;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which revisions of a bid document a folder takes, and whom it answers. */
class DocumentRevisionsTest {
    private static final String START = "2099-05-31T22:00Z";
    private static final String MIDDLE = "2099-05-31T23:00Z";
    private static final String END = "2099-06-01T00:00Z";
    private static final Listing DAY = listing("day", START, MIDDLE);

    @TempDir
    Path folder;

    private AccountFolder account;

    @BeforeEach
    void create() {
        account = AccountFolder.create(folder.resolve("hydro"), "hydro");
        new Parties(Papers.TRADER, Papers.EXCHANGE).keepIn(account);
    }

    @Test
    void aRevisionThatStartsLaterStillOutdatesTheFirst() {
        begin(DAY, document(1, "day", START, END, "1 100 90", "2 100 90"));
        begin(DAY, document(2, "day", MIDDLE, END, "1 10 5"));

        assertThatThrownBy(() -> begin(DAY, document(1, "day", START, END, "1 100 90", "2 100 90")))
                .hasMessageContaining("revision 2");
    }

    @Test
    void otherAuctionsAndLaterDaysOfOneNameCountTheirOwnRevisions() {
        begin(DAY, document(2, "day", START, MIDDLE, "1 10 5"));
        begin(listing("june", START), document(1, "june", START, MIDDLE, "1 20 5"));
        begin(listing("day", END), document(1, "day", END, "2099-06-01T01:00Z", "1 30 5"));

        assertThatThrownBy(() -> begin(DAY, document(1, "day", START, MIDDLE, "1 20 5")))
                .hasMessageContaining("revision 2");
    }

    @Test
    void anAbandonedAttemptUndoesNothingOfItsRetry() {
        Submission first = begin(DAY, document(2, "day", START, MIDDLE, "1 10 5"));
        begin(DAY, document(2, "day", START, MIDDLE, "1 10 5"));

        assertThat(first.abandon(Optional.of("its caller hung up")))
                .as("a rejection, while the retry sends these bids")
                .isFalse();
        assertThatThrownBy(() -> begin(DAY, document(1, "day", START, MIDDLE, "1 400 5")))
                .hasMessageContaining("revision 2");
        assertThatThrownBy(() -> begin(DAY, document(2, "day", START, MIDDLE, "1 400 5")))
                .hasMessageContaining("raise its revisionNumber");
    }

    @Test
    void aRevisionOfWhichNothingWasSentCanBeCorrectedAndStillOutdatesTheOthers() {
        assertThat(begin(DAY, document(2, "day", START, MIDDLE, "1 10 500")).abandon(Optional.of("no funds")))
                .isTrue();

        assertThatThrownBy(() -> begin(DAY, document(1, "day", START, MIDDLE, "1 400 5")))
                .hasMessageContaining("revision 2");
        begin(DAY, document(2, "day", START, MIDDLE, "1 10 5"));
    }

    @Test
    void aRevisionThatStandsIsNotRejectedForALaterOneOfWhichNothingWasSent() {
        byte[] first = document(1, "day", START, MIDDLE, "1 400 5").getBytes(StandardCharsets.UTF_8);
        begin(DAY, document(1, "day", START, MIDDLE, "1 400 5"));
        begin(DAY, document(2, "day", START, MIDDLE, "1 10 500")).abandon(Optional.of("no funds"));
        Submission repeat = new Submission(account, "bids.xml", folder.resolve("ack.xml"));
        repeat.read(first);
        assertThatThrownBy(() -> repeat.begin(DAY, true)).hasMessageContaining("revision 2");

        assertThat(repeat.abandon(Optional.of("it is outdated")))
                .as("a rejection, while its bids stand")
                .isFalse();
    }

    @Test
    void anAcknowledgementAnswersTheSender() {
        String agent =
                "<sender_MarketParticipant.mRID codingScheme=\"A10\">7080005051231</sender_MarketParticipant.mRID>"
                        + "<sender_MarketParticipant.marketRole.type>A27</sender_MarketParticipant.marketRole.type>";
        begin(DAY, document(1, "day", START, MIDDLE, "1 10 5").replace("</type>", "</type>" + agent))
                .abandon(Optional.of("no funds"));

        assertThat(folder.resolve("ack.xml"))
                .content()
                .contains(
                        "<receiver_MarketParticipant.mRID codingScheme=\"A10\">7080005051231<",
                        "<receiver_MarketParticipant.marketRole.type>A27<");
    }

    @Test
    void theRevisionsThatReleaseSixKeptStillCount() throws IOException {
        String second = document(2, "day", START, MIDDLE, "1 10 5");
        FileUtils.writeStringToFile(
                account.path()
                        .resolve("documents/744c72369bf537bc8ea519f003c82e5830b742629cb587382c21931559fec964/2")
                        .toFile(),
                "83b1d5ff3c81c78265636f8814b2a69483b2276f611a99098f449c615fffa9b2",
                StandardCharsets.UTF_8);

        assertThatThrownBy(() -> begin(DAY, document(1, "day", START, MIDDLE, "1 400 5")))
                .hasMessageContaining("revision 2");
        assertThatThrownBy(() -> begin(DAY, second.replace(">10<", ">11<")))
                .hasMessageContaining("raise its revisionNumber");
        begin(DAY, second);
    }

    private Submission begin(Listing listing, String document) {
        Submission submission = new Submission(account, "bids.xml", folder.resolve("ack.xml"));
        submission.read(document.getBytes(StandardCharsets.UTF_8));
        submission.begin(listing, true);
        return submission;
    }

    private static String document(int revision, String auction, String start, String end, String... points) {
        return Papers.bids(
                revision, start, end, Papers.series("base", auction, Papers.period(start, end, "PT60M", points)));
    }

    private static Listing listing(String name, String... starts) {
        return new Listing(
                name,
                1,
                Stream.of(starts)
                        .map(start -> Listing.Lot.named(start)
                                .with(new Product(
                                        Optional.of(100),
                                        60,
                                        Optional.of(start),
                                        Optional.of(Papers.BORDER),
                                        Optional.empty())))
                        .toList());
    }
}
