package gavel.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;

/** Makes xlsx files for tests. */
final class Workbooks {
    private Workbooks() {}

    static Worksheet bids(Workbook book, String name) {
        Worksheet sheet = book.newWorksheet(name);
        sheet.value(1, 0, "Lot");
        sheet.value(1, 1, "Amount");
        sheet.value(1, 2, "Reference");
        return sheet;
    }

    static byte[] workbook(Consumer<Workbook> fill) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (Workbook book = new Workbook(out, "test", "1.0")) {
            fill.accept(book);
        }
        return out.toByteArray();
    }

    static String texts(String... cells) {
        return Stream.of(cells)
                .map(text -> "<c t=\"inlineStr\"><is><t>" + text + "</t></is></c>")
                .collect(Collectors.joining());
    }

    /** For what the library cannot write: a formula's stored value, and the settings for calculation. */
    static byte[] rawWorkbook(String inBook, String inSheet, String... rows) throws IOException {
        String data = IntStream.range(0, rows.length)
                .mapToObj(row -> "<row r=\"" + (row + 1) + "\">" + rows[row] + "</row>")
                .collect(Collectors.joining());
        Map<String, String> parts = parts(workbook(book -> bids(book, "Bids")));
        parts.put("xl/workbook.xml", parts.get("xl/workbook.xml").replace("</workbook>", inBook + "</workbook>"));
        parts.put(
                "xl/worksheets/sheet1.xml",
                "<worksheet><sheetData>" + data + "</sheetData>" + inSheet + "</worksheet>");
        return zip(parts);
    }

    /** As a program that writes only values leaves it. */
    static byte[] withoutStyles(byte[] workbook) throws IOException {
        Map<String, String> parts = parts(workbook);
        parts.remove("xl/styles.xml");
        parts.replaceAll((_, part) -> part.replaceAll("<[^<]*styles\\.xml[^>]*>", ""));
        return zip(parts);
    }

    static Map<String, String> parts(byte[] workbook) throws IOException {
        Map<String, String> parts = new HashMap<>();
        try (ZipFile zip = ZipFile.builder().setByteArray(workbook).get()) {
            for (ZipArchiveEntry entry : Collections.list(zip.getEntries())) {
                parts.put(entry.getName(), new String(zip.getInputStream(entry).readAllBytes(), UTF_8));
            }
        }
        return parts;
    }

    static byte[] zip(Map<String, String> parts) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (ZipOutputStream zip = new ZipOutputStream(out)) {
            for (Map.Entry<String, String> part : parts.entrySet()) {
                zip.putNextEntry(new ZipEntry(part.getKey()));
                zip.write(part.getValue().getBytes(UTF_8));
            }
        }
        return out.toByteArray();
    }
}
