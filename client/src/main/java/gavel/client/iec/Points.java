package gavel.client.iec;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Reads the time series of one document, and gives each step of time its point. */
final class Points {
    record Point(Flow flow, Element values) {}

    private static final Set<String> OF_A_PERIOD = Set.of("timeInterval", "resolution", "Point");

    private final Interval whole;
    private final int most;
    private final Map<String, NavigableMap<Instant, Instant>> taken = new HashMap<>();
    private long count;

    Points(Element document, int most) {
        this.whole = Interval.in(document.one("period.timeInterval"));
        this.most = most;
    }

    Interval whole() {
        return whole;
    }

    /** @param owner no two periods of one owner and border may overlap */
    List<Point> of(Element series, String owner) {
        String from = series.one("out_Domain.mRID").eic();
        String to = series.one("in_Domain.mRID").eic();
        if (from.equals(to)) {
            throw series.fault("its two areas are the same");
        }
        Optional<Element> curve = series.optional("curveType");
        curve.ifPresent(type -> type.require("blocks", "A01", "A03"));
        boolean holds = curve.filter(type -> type.text().equals("A03")).isPresent();
        if (series.all("Period").isEmpty()) {
            throw series.fault("it lacks Period");
        }
        List<Point> points = new ArrayList<>();
        for (Element period : series.all("Period")) {
            period.allowOnly(OF_A_PERIOD);
            Interval time = Interval.in(period.one("timeInterval"));
            claim(owner + " " + from + to, period, time);
            Duration step =
                    Duration.ofMinutes(period.one("resolution").as(text -> Resolution.minutes(text, time.minutes())));
            Instant start = time.start();
            for (Element values : byStep(period, time.minutes() / step.toMinutes(), holds)) {
                points.add(new Point(new Flow(from, to, new Interval(start, start.plus(step))), values));
                start = start.plus(step);
            }
        }
        return points;
    }

    private void claim(String owner, Element period, Interval time) {
        if (!whole.contains(time)) {
            throw period.fault("it is not within the document's period.timeInterval");
        }
        NavigableMap<Instant, Instant> ends = taken.computeIfAbsent(owner, _ -> new TreeMap<>());
        Map.Entry<Instant, Instant> before = ends.lowerEntry(time.end());
        if (before != null && before.getValue().isAfter(time.start())) {
            throw period.fault("it overlaps an earlier period of the same border");
        }
        ends.put(time.start(), time.end());
    }

    /** @param holds whether a point holds until the next, as in curve type A03 */
    private List<Element> byStep(Element period, long steps, boolean holds) {
        count += steps;
        if (count > most) {
            throw period.fault("with it the document has more than %,d points".formatted(most));
        }
        Element[] values = new Element[(int) steps];
        for (Element point : period.all("Point")) {
            int at = point.one("position").whole(1, values.length) - 1;
            if (values[at] != null) {
                throw point.fault("position " + (at + 1) + " comes twice");
            }
            values[at] = point;
        }
        for (int at = 0; at < values.length; at++) {
            if (values[at] == null) {
                if (!holds || at == 0) {
                    throw period.fault("it lacks position %d of %d. Give it a point, with the quantity 0 for none"
                            .formatted(at + 1, steps));
                }
                values[at] = values[at - 1];
            }
        }
        return List.of(values);
    }
}
