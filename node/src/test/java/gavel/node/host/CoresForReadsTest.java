package gavel.node.host;

import static gavel.node.host.CoresForReads.Work.BIDDING;
import static gavel.node.host.CoresForReads.Work.NONE;
import static gavel.node.host.CoresForReads.Work.PRESSING;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CoresForReadsTest {
    @Test
    void fullCoresLeaveThemTheFloor() {
        assertThat(CoresForReads.of(BIDDING, 4, 0, 0)).isEqualTo(0.5);
        assertThat(CoresForReads.of(PRESSING, 4, 0, 0)).isEqualTo(0.25);
    }

    @Test
    void aLaggardHasNextToNothingEvenIfItsCoresSeemIdle() {
        assertThat(CoresForReads.of(CoresForReads.Work.LAGGING, 4, 0.5, 0)).isEqualTo(1.0 / 32);
        assertThat(CoresForReads.of(CoresForReads.Work.LAGGING, 4, 3.5, 0)).isEqualTo(1.0 / 32);
    }

    @Test
    void anOpeningLeavesThemLittleButIdleCores() {
        assertThat(CoresForReads.of(CoresForReads.Work.OPENING, 4, 0.5, 0)).isEqualTo(0.125);
        assertThat(CoresForReads.of(CoresForReads.Work.OPENING, 4, 3.5, 0)).isEqualTo(2.5);
    }

    @Test
    void theyUseIdleCores() {
        assertThat(CoresForReads.of(BIDDING, 4, 3.5, 0)).isEqualTo(2.5);
        assertThat(CoresForReads.of(PRESSING, 4, 3.5, 0)).isEqualTo(2.5);
    }

    @Test
    void theyTakeFromTheWorkOnSharesUnlessSomethingPresses() {
        assertThat(CoresForReads.of(BIDDING, 4, 0.5, 2)).isEqualTo(1.25);
        assertThat(CoresForReads.of(PRESSING, 4, 0.5, 2)).isEqualTo(0.25);
    }

    @Test
    void withNoBidsAboutThereIsNoLimit() {
        assertThat(CoresForReads.of(NONE, 4, 0, 0)).isInfinite();
    }
}
