package gavel.cli.trade;

import gavel.client.trader.Progress;
import java.util.function.IntFunction;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;

/** A progress bar that appears only if there turns out to be enough work to wait for. */
final class LazyBar implements Progress, AutoCloseable {
    private static final int FEW_ENTRIES = 1_000;

    private final IntFunction<ProgressBar> open;
    private @Nullable ProgressBar bar;

    LazyBar(IntFunction<ProgressBar> open) {
        this.open = open;
    }

    @Override
    public void sent(int done, int total) {
        if (total > FEW_ENTRIES) {
            bar = bar == null ? open.apply(total) : bar;
            bar.stepTo(done);
        }
    }

    @Override
    public void close() {
        if (bar != null) {
            bar.close();
        }
    }
}
