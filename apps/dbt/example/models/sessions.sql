{{ config(materialized='incremental', incremental_strategy='delete+insert', unique_key='user_id') }}

with events as (
    select * from {{ ref('user_events') }}
    {% if is_incremental() %}
    -- A late event can join two sessions, so all those of a user with any new event are worked out again.
    where user_id in (
        select user_id from (
            select user_id, count(*) from {{ ref('user_events') }} group by all
            except
            select user_id, sum(events) from {{ this }} group by all
        )
    )
    {% endif %}
),

marked as (
    select *,
        coalesce(happened - lag(happened) over (partition by user_id order by happened) > interval 30 minute, true)
            as is_first
    from events
),

numbered as (
    select *, count(*) filter (is_first) over (partition by user_id order by happened) as session_number
    from marked
)

select user_id, session_number, min(happened) as started, max(happened) as ended, count(*) as events
from numbered
group by all
