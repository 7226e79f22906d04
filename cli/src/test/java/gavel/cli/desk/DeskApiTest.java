package gavel.cli.desk;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.vertx.core.Vertx;
import io.vertx.core.json.JsonObject;
import io.vertx.ext.web.Router;
import io.vertx.openapi.contract.OpenAPIContract;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Python package's tests check a running desk's answers against the same file. */
class DeskApiTest {
    @TempDir
    Path account;

    @Test
    @SuppressWarnings("NullAway") // No route is called, so none needs a desk.
    void theOpenApiFileIsValidAndHasExactlyTheRoutes() throws IOException {
        String json =
                new YAMLMapper().readTree(new File("../docs/desk-api.yaml")).toString();
        Vertx vertx = Vertx.vertx();
        try (DeskServer server = new DeskServer(account)) {
            Router router = Router.router(vertx);
            server.addApi(router, null);
            List<String> served = router.getRoutes().stream()
                    .filter(route -> route.getPath() != null)
                    .flatMap(route -> route.methods().stream()
                            .map(method -> method + " " + route.getPath().replaceAll(":(\\w+)", "{$1}")))
                    .toList();

            assertThat(OpenAPIContract.from(vertx, new JsonObject(json)).await().operations())
                    .map(operation -> operation.getHttpMethod() + " " + operation.getOpenAPIPath())
                    .containsExactlyInAnyOrderElementsOf(served);
        } finally {
            vertx.close().await();
        }
    }

    /** A form's decoder would refuse the % and quote the amounts in the log. */
    @ParameterizedTest
    @ValueSource(strings = {"application/x-www-form-urlencoded", "multipart/form-data; boundary=b"})
    @SuppressWarnings("NullAway") // Reading a file needs no desk.
    void aBodyIsTakenAsItIsWhateverTypeItClaims(String type) throws Exception {
        try (DeskServer server = new DeskServer(account);
                HttpClient http = HttpClient.newHttpClient()) {
            URI address = URI.create(server.listen(null, 0));
            HttpRequest request = HttpRequest.newBuilder(address.resolve("/api/files/place"))
                    .headers("authorization", "Bearer " + address.getFragment(), "content-type", type)
                    .POST(HttpRequest.BodyPublishers.ofString("lot,amount,reference\n" + "a,5,50% hedge\n".repeat(999)))
                    .build();
            assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
                    .contains("50% hedge");
        }
    }
}
