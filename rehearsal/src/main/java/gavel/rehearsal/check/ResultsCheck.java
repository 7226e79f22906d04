package gavel.rehearsal.check;

import gavel.rehearsal.record.ResultRow;
import gavel.rehearsal.record.ResultRow.Megawatts;
import gavel.rehearsal.record.ResultRow.Outcome;
import gavel.rehearsal.record.ResultRow.Sale;
import gavel.rehearsal.workload.LotRow;
import gavel.wire.Domain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks that the validators served whole and equal results, and says what those were. */
final class ResultsCheck {
    private static final Domain DIGEST = new Domain("rehearsal results");

    private final Map<String, Optional<Sale>> sales = new TreeMap<>();
    private final Map<String, Optional<Megawatts>> megawatts = new TreeMap<>();
    private final List<Findings.Served> served = new ArrayList<>();

    ResultsCheck(List<LotRow> lots, List<ResultRow> results, Breaches breaches) {
        List<String> names = lots.stream().map(LotRow::name).sorted().toList();
        results.stream()
                .collect(Collectors.groupingBy(ResultRow::validator, TreeMap::new, Collectors.toList()))
                .forEach((validator, rows) -> {
                    if (!rows.stream().map(ResultRow::lot).sorted().toList().equals(names)) {
                        breaches.add(
                                Promise.COMPLETE,
                                "validator " + validator,
                                "does not have one result line for each lot");
                    }
                    List<ResultRow> opened = rows.stream()
                            .filter(row -> row.outcome() != Outcome.SEALED)
                            .toList();
                    if (!opened.isEmpty() && opened.size() < rows.size()) {
                        breaches.add(
                                Promise.SEALED, "validator " + validator, "served some lots and left others sealed");
                    }
                    for (ResultRow row : opened) {
                        Optional<Sale> sale = Optional.ofNullable(row.sale());
                        Optional<Megawatts> totals = Optional.ofNullable(row.megawatts());
                        if (!sales.computeIfAbsent(row.lot(), _ -> sale).equals(sale)
                                || !megawatts
                                        .computeIfAbsent(row.lot(), _ -> totals)
                                        .equals(totals)) {
                            breaches.add(
                                    Promise.WINNER, "lot " + row.lot(), "has another result at validator", validator);
                        }
                    }
                    List<Long> seen =
                            opened.stream().map(ResultRow::seenUs).sorted().toList();
                    served.add(
                            seen.isEmpty()
                                    ? new Findings.Served(validator, null, null)
                                    : new Findings.Served(validator, seen.getFirst(), seen.getLast()));
                });
    }

    boolean opened() {
        return !sales.isEmpty();
    }

    Optional<Sale> sale(String lot) {
        return sales.getOrDefault(lot, Optional.empty());
    }

    Megawatts megawatts(String lot) {
        return megawatts.getOrDefault(lot, Optional.empty()).orElse(new Megawatts(0, 0, 0));
    }

    int soldLots() {
        return (int) sales.values().stream().filter(Optional::isPresent).count();
    }

    List<Findings.Served> served() {
        return served;
    }

    String digest() {
        return DIGEST.hash(sales.toString(), megawatts.toString()).toString();
    }
}
