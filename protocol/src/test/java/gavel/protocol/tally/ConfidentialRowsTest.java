package gavel.protocol.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Listing;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.Disclosure;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.market.Ties;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One confidential lot with enough bids for many pages, and a bulletin of several. */
class ConfidentialRowsTest {
    private static final int BIDS = 5_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final MadeUpDay day = new MadeUpDay(
            1,
            new MarketRules(Ties.EQUAL, Collateral.DEPOSIT, Disclosure.CONFIDENTIAL),
            List.of(Listing.Lot.named("hour").with(Product.megawatts(60, 60))),
            LongStream.generate(() -> 1L << 50).limit(40).toArray(),
            MadeUpDay.Release.V6);
    private final Revealed revealed;
    private final ProvedLot lot;
    private final List<ProvedPage> pages;

    ConfidentialRowsTest() {
        List<MadeUpDay.Entry> bids = Stream.generate(() -> new MadeUpDay.Entry(
                        random.nextInt(40),
                        0,
                        1L << 30,
                        random.nextInt(10_000_000),
                        Optional.empty(),
                        0,
                        false,
                        true,
                        MadeUpDay.slot(random)))
                .limit(BIDS)
                .toList();
        bids.forEach(bid -> day.megawatts.put(bid.slot(), 1 + random.nextInt(5)));
        OpenedCut cut = day.open(0, day.cut(0, bids, 3, 50, random, _ -> {}), 1);
        PerLot cleared = Clearing.ofAll(day.auction, new long[1], List.of(cut));
        revealed = cut.reveal(
                cleared,
                new Clearing(day.auction, 1, Clearing.Pass.BULLETINS, cleared).decideAlone(List.of(cut), new long[1]));
        lot = MadeUpDay.lot(Result.merge(day.auction, new long[1], cleared, List.of(revealed.tally())), 0);
        pages = MadeUpDay.pages(List.of(revealed), 0);
    }

    @Test
    void eachRowIsProvedAloneAsItsPageHasIt() {
        for (ProvedPage page : List.of(pages.getFirst(), pages.getLast())) {
            for (RevealedRow row : page.rows(lot.result())) {
                ProvedPage extract = Wire.decode(ProvedPage.class, Wire.encode(page.proofOf(Set.of(row.slot()))));

                assertThat(extract.page().slots()).containsExactly(row.slot());
                assertThat(new ProvedRow(lot, extract).under(lot.summary(), row.slot()))
                        .contains(row);
            }
        }
    }

    @Test
    void extractsShareNoSaltAndShowNoOrderOrCount() {
        ProvedPage page = pages.getLast();
        List<ProvedPage.Salt> salts = page.page().slots().stream()
                .map(slot -> page.proofOf(Set.of(slot)).salt().orElseThrow())
                .toList();
        byte[] bytes = salts.getFirst().leaves().orElseThrow();
        List<Digest> leaves = IntStream.range(0, bytes.length / Digest.SIZE)
                .mapToObj(at -> Digest.read(bytes, at * Digest.SIZE))
                .toList();

        assertThat(salts)
                .flatMap(ProvedPage.Salt::secrets)
                .doesNotHaveDuplicates()
                .doesNotContain(page.salt().orElseThrow().secrets().getFirst());
        assertThat(salts).hasSizeLessThan(Page.ROWS);
        assertThat(leaves)
                .hasSize(Page.ROWS)
                .doesNotHaveDuplicates()
                .isSortedAccordingTo(Comparator.comparing(Digest::bytes, Arrays::compareUnsigned));
    }

    @Test
    void noByteOfAnExtractsRowCanChange() {
        Digest slot = pages.getFirst().page().slots().getFirst();
        ProvedPage extract = pages.getFirst().proofOf(Set.of(slot));
        RevealedRow row = extract.rows(lot.result()).getFirst();
        byte[] bytes = Wire.encode(extract);
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] ^= 1;
            assertThat(proved(bytes, slot)).as("byte %d", at).isIn(Optional.empty(), Optional.of(row));
            bytes[at] ^= 1;
        }
    }

    @Test
    void neitherAnExtractNorAShortenedPagePassesForAPage() {
        ProvedPage first = pages.getFirst();
        Page only = new Page(0, 0, 0, Page.ROWS, first.page().rows());

        assertThat(first.isUnder(lot.summary())).isTrue();
        assertThat(first.proofOf(Set.of(only.slots().getFirst())).isUnder(lot.summary()))
                .isFalse();
        assertThat(new ProvedPage(only, first.salt(), first.amounts(), first.verdicts(), first.path())
                        .isUnder(lot.summary()))
                .isFalse();
    }

    @Test
    void theBulletinIsWhatTheRowsComeTo() {
        List<ProvedPage> pieces = MadeUpDay.pages(List.of(revealed), Bulletin.pagesLot(lot));

        assertThat(pieces).hasSizeGreaterThan(2).allMatch(page -> page.isUnder(lot.summary()));
        assertThat(pieces).filteredOn(page -> page.page().endsLot()).containsExactly(pieces.getLast());
        assertThat(Bulletin.read(lot.result(), pieces))
                .isEqualTo(Bulletin.of(RevealedRow.all(lot, pages).orElseThrow()));
    }

    private Optional<RevealedRow> proved(byte[] extract, Digest slot) {
        try {
            return new ProvedRow(lot, Wire.decode(ProvedPage.class, extract)).under(lot.summary(), slot);
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }
}
