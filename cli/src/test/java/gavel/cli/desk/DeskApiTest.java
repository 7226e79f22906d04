package gavel.cli.desk;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.vertx.core.Vertx;
import io.vertx.core.json.JsonObject;
import io.vertx.ext.web.Router;
import io.vertx.openapi.contract.OpenAPIContract;
import java.io.File;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The Python package's tests check a running desk's answers against the same file. */
class DeskApiTest {
    @Test
    @SuppressWarnings("NullAway") // No route is called, so none needs a desk.
    void theOpenApiFileIsValidAndHasExactlyTheRoutes() throws IOException {
        String json =
                new YAMLMapper().readTree(new File("../docs/desk-api.yaml")).toString();
        Vertx vertx = Vertx.vertx();
        try (DeskServer server = new DeskServer()) {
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
}
