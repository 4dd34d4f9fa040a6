package io.tallyhouse.gateway.iceberg;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Handler;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.iceberg.IcebergService;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.TenantRole;

/** The standard routes that show or change a table's or view's content. */
public record IcebergRoutes(Backend backend, IcebergService iceberg) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        TableHandlers tables = new TableHandlers(backend, iceberg);
        routes.standard(POST, Routes.NAMESPACE + "/tables", tables::create);
        routes.standard(GET, Routes.TABLE, tables::load).taking("snapshots");
        routes.standard(POST, Routes.TABLE, tables::commit);
        // Java reports after every scan and commit if the route is listed. We have no use for it, so it is not.
        routes.tenant(TenantRole.READ, POST, Routes.TABLE + "/metrics", _ -> Response.noContent())
                .ignoringOthers();

        PlanHandlers plans = new PlanHandlers(backend, iceberg.planner());
        routes.standard(TenantRole.READ, POST, Routes.TABLE + "/plan", plans::plan);
        routes.standard(TenantRole.READ, POST, Routes.TABLE + "/tasks", plans::tasks);

        ViewHandlers views = new ViewHandlers(backend, backend.home().names(), iceberg.views());
        routes.standard(POST, Routes.NAMESPACE + "/views", views::create);
        routes.standard(GET, Routes.VIEW, views::load);
        routes.standard(
                POST, Routes.VIEW, request -> backend.audited(request, "alter-view", "", () -> views.commit(request)));

        routes.tenant(POST, Routes.NAMESPACE + "/register", refusing("registering a table is"));
        routes.tenant(POST, Routes.NAMESPACE + "/register-view", refusing("registering a view is"));
        routes.tenant(POST, Routes.PREFIX + "/transactions/commit", refusing("transactions over several tables are"));
    }

    private static Handler refusing(String feature) {
        return _ -> {
            throw Failure.UNSUPPORTED.because(feature + " not supported");
        };
    }
}
