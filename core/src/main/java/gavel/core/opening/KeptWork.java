package gavel.core.opening;

import gavel.protocol.bid.PagedRows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The checks and shares that went into chunks' combinations. A bar has every chunk with one of its bids combined again,
 * perhaps just before the close, and that must not take the whole day's work again. It all goes if the heap is nearly full.
 */
final class KeptWork {
    private final PagedRows.Overflow space;
    private final Map<Source, Integer> countedBytes = new LinkedHashMap<>();

    KeptWork(PagedRows.Overflow space) {
        this.space = space;
    }

    void keep(Source source) {
        int bytes = source.workBytes();
        space.count(bytes - (long) countedBytes.getOrDefault(source, 0));
        countedBytes.put(source, bytes);
    }

    void forget(Source source) {
        space.count(-countedBytes.getOrDefault(source, 0));
        countedBytes.remove(source);
        source.forgetWork();
    }

    /** Call it often. */
    void forgetIfCrowded() {
        if (!countedBytes.isEmpty() && space.pagesToMove() > 0) {
            List.copyOf(countedBytes.keySet()).forEach(this::forget);
        }
    }
}
