{{ config(
    materialized='incremental',
    incremental_strategy='microbatch',
    event_time='day',
    batch_size='day',
    begin=var('first_day', (modules.datetime.date.today() - modules.datetime.timedelta(days=7)).isoformat()),
    partitioned_by='day(day)',
) }}

-- dbt narrows user_events to one day for each batch.
select date_trunc('day', happened) as day, user_id, count(*) as events
from {{ ref('user_events') }}
group by all
