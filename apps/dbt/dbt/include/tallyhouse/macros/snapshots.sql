{#
  dbt dates and identifies a version by the row's own time. If the key's history already reaches that time, as when a
  deleted row returns unchanged, the version would overlap an earlier one, and the merge would take it for that one.
  Such a version begins now, and has an id of its own.
#}
{% macro tallyhouse__snapshot_staging_table(strategy, source_sql, target_relation) %}
  {% set columns = config.get('snapshot_table_column_names') or get_snapshot_table_column_names() %}
  {% set valid_from, valid_to, id = columns.dbt_valid_from, columns.dbt_valid_to, columns.dbt_scd_id %}
  {% if config.get('strategy') == 'timestamp' %}
    {# So a version may begin after its row's time, and after the times of changes that are still to be seen. #}
    {% set strategy = dict(strategy, row_changed='(coalesce(snapshotted_data.%s, snapshotted_data.%s) < source_data.%s)'
      % (columns.dbt_updated_at, valid_from, strategy.updated_at)) %}
  {% endif %}
  {% set is_late = 'dbt_reached is not null and (%s > dbt_reached) is not true' % valid_from %}
  {% set start = 'greatest(dbt_reached, try(cast_to_type(now(), dbt_reached)))' %}
  select staged.* replace (
    if({{ is_late }}, {{ start }}, {{ valid_from }}) as {{ valid_from }},
    if({{ is_late }} and dbt_change_type <> 'insert', {{ start }}, {{ valid_to }}) as {{ valid_to }},
    if({{ is_late }} and dbt_change_type = 'insert', {{ snapshot_hash_arguments([id, 'now()']) }}, {{ id }}) as {{ id }})
  from ({{ default__snapshot_staging_table(strategy, source_sql, target_relation) }}) as staged
  left join (
    select {{ unique_key_fields(strategy.unique_key) }},
      max(greatest({{ valid_from }}, nullif({{ valid_to }}, {{ config.get('dbt_valid_to_current') or 'null' }}))) as dbt_reached
    from {{ target_relation }}
    group by all
  ) as history on {{ unique_key_join_on(strategy.unique_key, 'history', 'staged') }}
{% endmacro %}

{% macro tallyhouse__snapshot_merge_sql(target, source, insert_cols) %}
  {# A version's bounds are dates if `updated_at` is one, though a deletion has the time of the run. #}
  {% set columns = config.get('snapshot_table_column_names') or get_snapshot_table_column_names() %}
  {% set bounds = [columns.dbt_valid_from, columns.dbt_valid_to, columns.dbt_updated_at] | map('lower') | list %}
  {% do tallyhouse_refuse_rounding(source, target, unchecked=bounds) %}
  {{ default__snapshot_merge_sql(target, source, insert_cols) }}
{% endmacro %}
