package gavel.cli.desk;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Shifts;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldTicketTest {
    @Test
    void aNewDeskDoesNotSayThatAnEarlierDesksCallChangedNothing(@TempDir Path account) throws Exception {
        try (DeskServer server = new DeskServer(account);
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            URI page = URI.create(server.listen(new Shifts<Desk>()::current, 0));
            HttpRequest collect = HttpRequest.newBuilder(page.resolve("/api/answers/" + UUID.randomUUID()))
                    .header("authorization", "Bearer " + "0".repeat(32))
                    .build();
            assertThat(http.send(collect, HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isNotIn(400, 401, 403, 409, 413, 503);
        }
    }
}
