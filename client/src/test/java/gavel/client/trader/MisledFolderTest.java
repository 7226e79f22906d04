package gavel.client.trader;

import static gavel.client.trader.PaperAuction.place;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.ClusterException;
import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seven liars are enough to answer a read of the auctions or of the account. What the folder knows must outweigh them. */
class MisledFolderTest {
    private static final Digest MONDAY = new Digest(1, 0, 0, 0);
    private static final Digest TUESDAY = new Digest(2, 0, 0, 0);

    private final Path folder;
    private final PaperAuction auction = new PaperAuction();
    private final Machine machine = auction.machine();

    MisledFolderTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @Test
    void aSettledAuctionIsNeverACancelledListing() {
        assertThat(listingsOfTuesday(monday("day", Stage.SETTLED), monday("day", Stage.CANCELLED)))
                .containsExactly(TUESDAY);
    }

    @Test
    void norOnceTheTruthHasFollowedTheLie() {
        assertThat(listingsOfTuesday(monday("day", Stage.CANCELLED), monday("monday", Stage.SETTLED)))
                .containsExactly(TUESDAY);
    }

    @Test
    void norIsOneThatWasHeardOfUnderAnotherName() {
        assertThat(listingsOfTuesday(monday("monday", Stage.OPEN), monday("day", Stage.CANCELLED)))
                .containsExactly(TUESDAY);
    }

    @Test
    void aTruePostponementIsBelieved() {
        assertThat(listingsOfTuesday(monday("day", Stage.OPEN), monday("day", Stage.CANCELLED)))
                .containsExactly(MONDAY, TUESDAY);
    }

    @Test
    @ExpectedToFail(value = "a cancellation is believed with no proof", withExceptions = AssertionError.class)
    void aFolderThatHearsOnlyTheLieIsNotMisled() {
        assertThat(listingsOfTuesday(monday("day", Stage.CANCELLED))).containsExactly(TUESDAY);
    }

    @Test
    void aListingWithAReceiptUnderANewKeyDoesNotGoBackToTheOldOne() {
        Keys keys = bidWithANewKey();
        assertThatThrownBy(() -> keys.requireNoNewerInUse(machine.keys.getFirst(), present()))
                .isInstanceOf(ClusterException.class);
        assertThatCode(() -> keys.requireNoNewerInUse(auction.key, present())).doesNotThrowAnyException();
    }

    @Test
    void unlessTheNewOneWasRevoked() {
        Keys keys = bidWithANewKey();
        auction.revokeKey();
        assertThatCode(() -> keys.requireNoNewerInUse(machine.keys.getFirst(), present()))
                .doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(value = "a listing's key is believed with no proof", withExceptions = AssertionError.class)
    void norDoesALaterListing() {
        Keys keys = bidWithANewKey();
        auction.postpone();
        assertThatThrownBy(() -> keys.requireNoNewerInUse(machine.keys.getFirst(), present()))
                .isInstanceOf(ClusterException.class);
    }

    private Keys bidWithANewKey() {
        AccountFolder account = AccountFolder.create(folder.resolve("hydro"), "hydro", auction.key);
        auction.changeKey();
        account.addKey(auction.key);
        machine.keys.add(auction.key);
        machine.send(place("north", 100));
        return new Keys(account);
    }

    private Words present() {
        return machine.setting(Way.CONFIRMED).view().present();
    }

    /** As a new process finds them, once the folder has heard each of these. */
    private List<Digest> listingsOfTuesday(AuctionInfo... heard) {
        Path file = folder.resolve("cache");
        for (AuctionInfo monday : heard) {
            new Catalogue(file)
                    .hear(List.of(monday, new AuctionInfo(TUESDAY, "day", 2, 1, Stage.OPEN, Optional.empty())));
        }
        return new Catalogue(file)
                .lineage(TUESDAY).stream().map(AuctionInfo::id).toList();
    }

    private static AuctionInfo monday(String name, Stage stage) {
        return new AuctionInfo(MONDAY, name, 1, 1, stage, Optional.empty());
    }
}
