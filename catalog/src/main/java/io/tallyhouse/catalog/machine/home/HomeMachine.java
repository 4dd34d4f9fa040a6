package io.tallyhouse.catalog.machine.home;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.NamespaceChange;
import io.tallyhouse.catalog.protocol.metering.MeterAccount;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.access.NewTenants;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The home half of a shard: tenants, their secrets and their names. A command refuses by throwing, which it must do
 * before its first write.
 */
public final class HomeMachine implements StateMachine {
    private final ChoreWatch chores = new ChoreWatch();

    @Override
    public ByteString apply(ByteString encoded, LogPosition position, WritableRows rows) {
        HomeCommand command = StoredMessages.parse(HomeCommand.parser(), encoded.toByteArray());
        ShardLevel.follow(command.getRules(), rows);
        return reply(
                () -> KeyRows.firstAnswer(command, position, rows).orElseGet(() -> runOnce(command, position, rows)));
    }

    @Override
    public ByteString query(ByteString encoded, LogPosition position, Rows rows) {
        HomeQuery query = StoredMessages.parse(HomeQuery.parser(), encoded.toByteArray());
        return reply(() -> answer(query, position, rows));
    }

    @Override
    public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
        rows.put(
                HomeKeys.idFloor(), HomeRows.idFloor(rows).raised(gap, position).toBytes());
        chores.reset();
        DoubtedAccess.forget(rows);
        RegistryRows.skipTenantIds(gap, position, rows);
        ChoreRows.add(Chore.newBuilder().setAskForReview(true), 0, position, rows);
    }

    @Override
    public void suspendAccess(LogPosition position, WritableRows rows) {
        DoubtedAccess.suspendAll(position, rows);
    }

    private static HomeReply runOnce(HomeCommand command, LogPosition position, WritableRows rows) {
        try {
            HomeReply reply = run(command, position, rows);
            GrantedNames.noteDoubts(command, rows);
            return reply;
        } catch (RequestException refusal) {
            // A deleted tenant or a revoked credential must gain no rows, and a wait is no answer.
            return NewTenants.isWait(refusal)
                            || CascadeRows.isWait(refusal)
                            || refusal.failure() == Failure.FORBIDDEN
                            || refusal.failure() == Failure.UNAUTHENTICATED
                    ? refused(refusal)
                    : KeyRows.remember(command, refused(refusal), position, rows);
        }
    }

    private static HomeReply run(HomeCommand command, LogPosition position, WritableRows rows) {
        int tenant = command.getTenant();
        GrantedNames.check(command, rows);
        return switch (command.getActionCase()) {
            case REGISTER -> KeyRows.remember(command, RegistryRows.register(command, position, rows), position, rows);
            case REPLACE_SECRET ->
                KeyRows.remember(command, RegistryRows.replaceSecret(command.getReplaceSecret(), rows), position, rows);
            case ACTIVATE -> RegistryRows.activate(command.getActivate(), rows);
            case START_DELETION ->
                KeyRows.remember(command, RegistryRows.startDeletion(command, position, rows), position, rows);
            case BIND_TENANT ->
                KeyRows.remember(command, RegistryRows.describe(command.getBindTenant(), rows), position, rows);
            case UNREGISTER -> RegistryRows.unregister(command.getUnregister(), rows);
            case CHANGE_LIMITS ->
                KeyRows.remember(command, LimitRows.changeInRegistry(command.getChangeLimits(), rows), position, rows);
            case FORGET_LIMITS -> LimitRows.forget(command.getForgetLimits(), rows);
            case SET_LIMITS ->
                KeyRows.remember(command, LimitRows.set(tenant, command.getSetLimits(), rows), position, rows);
            case ADOPT_LIMITS -> LimitRows.adopt(tenant, command.getAdoptLimits(), rows);
            case INSTALL_SECRET -> AccountRows.installSecret(command, position, rows);
            case SUSPEND ->
                KeyRows.remember(command, RegistryRows.suspend(command.getSuspend(), position, rows), position, rows);
            case INSTALL_SUSPENSION -> KeyringRows.installSuspension(command, position, rows);
            case CREATE_CREDENTIAL ->
                KeyRows.remember(command, KeyringRows.create(command, position, rows), position, rows);
            case ROTATE_CREDENTIAL ->
                KeyRows.remember(command, KeyringRows.rotate(command, position, rows), position, rows);
            case ALTER_CREDENTIAL ->
                KeyRows.remember(command, KeyringRows.alter(command, position, rows), position, rows);
            case REVOKE_CREDENTIAL ->
                KeyRows.remember(command, KeyringRows.revoke(command, position, rows), position, rows);
            case RESTORE_KEYRING -> KeyringRows.restore(command, position, rows);
            case AUDIT -> AuditRows.write(command, position, rows);
            case SET_RETENTION ->
                KeyRows.remember(command, AccountRows.setRetention(command, position, rows), position, rows);
            case PASS_RETENTION_VERSION ->
                AccountRows.passRetentionVersion(tenant, command.getPassRetentionVersion(), rows);
            case RECOVER_RETENTION -> AccountRows.recoverRetention(command, position, rows);
            case ERASE -> AccountRows.erase(tenant, rows);
            case METER_TABLES -> new MeterRows(position, rows).take(command.getMeterTables());
            case METER_SQL -> new MeterRows(position, rows).take(command.getMeterSql());
            case ALLOCATE -> KeyRows.remember(command, AccountRows.allocate(command, rows), position, rows);
            case CREATE_NAMESPACE ->
                changeNamespace(command, "create", command.getCreateNamespace(), NamespaceRows::create, position, rows);
            case UPDATE_NAMESPACE ->
                changeNamespace(command, "alter", command.getUpdateNamespace(), NamespaceRows::update, position, rows);
            case DROP_NAMESPACE ->
                changeNamespace(command, "drop", command.getDropNamespace(), NamespaceRows::drop, position, rows);
            case CASCADE -> new CascadeRows(command, position, rows).apply();
            case RESERVE -> NameRows.reserve(command, position, rows);
            case BIND -> NameRows.bind(command, position, rows);
            case SETTLE -> NameRows.settle(command, position, rows);
            case FORGET_DROPS -> DropRows.forget(tenant, command.getForgetDrops(), position, rows);
            case CLAIM_CHORES -> ChoreRows.claim(command, position, rows);
            case ASK_FOR_REVIEW -> ReviewRows.ask(position, rows);
            case SKIP_TENANT_IDS -> {
                RegistryRows.skipTenantIdsAfterAReboot(position, rows);
                yield HomeReply.getDefaultInstance();
            }
            case PASS_TENANT_ID -> RegistryRows.passTenantId(command.getPassTenantId(), rows);
            case FINISH_REVIEW -> ReviewRows.finish(command.getFinishReview(), rows);
            case REINSTATE -> RegistryRows.reinstate(command.getReinstate(), position, rows);
            case FINISH_CHORE -> ChoreRows.finish(command.getFinishChore(), rows);
            // A replica that is too old for a command must halt, not go on without it.
            case ACTION_NOT_SET -> throw new IllegalStateException("unknown home shard command");
        };
    }

    static HomeReply changeNamespace(
            HomeCommand command,
            String verb,
            NamespaceChange change,
            NamespaceRows.Edit edit,
            LogPosition position,
            WritableRows rows) {
        HomeReply reply = edit.apply(command.getTenant(), change, rows);
        if (!reply.hasBlocker()) {
            AuditRows.add(
                    command,
                    AuditRows.ddl(verb + "-namespace", NameRules.dotted(change.getLevelsList())),
                    position,
                    rows);
        }
        return KeyRows.remember(command, reply, position, rows);
    }

    private HomeReply answer(HomeQuery query, LogPosition position, Rows rows) {
        int tenant = query.getTenant();
        return switch (query.getQuestionCase()) {
            case REGISTRATION -> RegistryRows.describe(query.getRegistration(), rows);
            case REGISTRATIONS -> RegistryRows.list(query.getRegistrations(), rows);
            case UNMOVED_LIMITS -> LimitRows.unmoved(rows);
            case ACCOUNT -> AccountRows.describe(tenant, rows);
            case KEYRING -> KeyringRows.describe(tenant, position, rows);
            case AUDIT -> AuditRows.list(tenant, query.getAudit(), rows);
            case NAMESPACE ->
                NamespaceRows.describe(tenant, query.getNamespace().getNamespaceList(), rows);
            case NAMESPACES -> NamespaceRows.list(tenant, query.getNamespaces(), rows);
            case REHEARSE ->
                KeyRows.firstAnswer(query.getRehearse(), position, rows)
                        .orElseGet(() -> NameRows.check(query.getRehearse().getReserve(), rows));
            case NAME -> NameRows.find(tenant, query.getName(), rows);
            case NAMES -> NameRows.list(tenant, query.getNames(), rows);
            case STEADY_NAMES -> RenameRows.list(tenant, query.getSteadyNames(), position, rows);
            case FORMER_TABLES -> KeyRows.formerTables(tenant, query.getFormerTables(), rows);
            case LAST_DROPPED -> KeptDrops.last(tenant, query.getLastDropped(), rows);
            case GRANT_IN_DOUBT ->
                GrantedNames.isInDoubt(tenant, query.getGrantInDoubt().getNamespaceList(), rows);
            case WAS_DROPPED -> DropRows.wasDropped(tenant, query.getWasDropped(), rows);
            case REFUSED_POST -> RefusedPostRows.find(tenant, query.getRefusedPost(), rows);
            case REVIEW_WANTED -> ReviewRows.wanted(rows);
            case SKIPS_ARE_SHORT ->
                ReviewRows.wanted(rows).toBuilder()
                        .setMore(RegistryRows.skipsAreShort(position, rows))
                        .setMayRepeatALivingId(RegistryRows.mayRepeatALivingId(rows))
                        .setLostSecretsLinger(RegistryRows.lostSecretsLinger(position, rows))
                        .build();
            case ACCOUNT_AFTER -> AccountRows.after(query.getAccountAfter(), rows);
            case METERING -> MeterLines.page(query.getMetering(), position, rows);
            case METER_ACCOUNT ->
                HomeReply.newBuilder()
                        .setMeterAccount(
                                MeterRows.account(query.getTenant(), rows).orElse(MeterAccount.getDefaultInstance()))
                        .build();
            case AT_HOME -> MeterRows.atHome(query.getAtHome(), rows);
            case CHORES_DUE -> chores.anyDue(position, rows);
            case QUESTION_NOT_SET -> throw new IllegalStateException("unknown home shard query");
        };
    }

    private static ByteString reply(Supplier<HomeReply> work) {
        try {
            return work.get().toByteString();
        } catch (RequestException refusal) {
            return refused(refusal).toByteString();
        }
    }

    private static HomeReply refused(RequestException refusal) {
        return HomeReply.newBuilder()
                .setFailure(refusal.failure().name())
                .setMessage(refusal.getMessage())
                .build();
    }
}
