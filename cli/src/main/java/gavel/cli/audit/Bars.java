package gavel.cli.audit;

import gavel.client.audit.Progress;
import java.util.Optional;
import java.util.function.BiFunction;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;

/** Shows each task as a progress bar, one after another. */
final class Bars implements Progress, AutoCloseable {
    private final BiFunction<String, Long, ProgressBar> open;
    private volatile @Nullable ProgressBar bar;

    Bars(BiFunction<String, Long, ProgressBar> open) {
        this.open = open;
    }

    @Override
    public void begin(String task, long total) {
        close();
        bar = open.apply(task, total);
    }

    @Override
    public void step(long done) {
        Optional.ofNullable(bar).ifPresent(shown -> shown.stepBy(done));
    }

    @Override
    public void close() {
        Optional.ofNullable(bar).ifPresent(ProgressBar::close);
    }
}
