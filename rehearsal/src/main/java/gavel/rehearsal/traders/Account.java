package gavel.rehearsal.traders;

import gavel.client.trader.Award;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One account's way of trading. */
interface Account {
    /** Does what it would have done before bidding opens. This blocks, and throws if the cluster does not answer. */
    void getReady();

    /** Gives the instructions that fall due in one instant, and does not block. They are on different lines. */
    List<CompletableFuture<Told>> give(List<Instruction> instructions);

    /** Waits for the result. It throws if that takes too long. */
    List<Award> awards();
}
